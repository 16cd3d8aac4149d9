# Video displaces speech on a narrow cell with a long round trip (cells-1)

- **Found by:** An independent test of [the handover fix](media-4-handover-interrupts-feeds.md) (model-run), on node processes behind a proxy.
- **Symptom:** A guard watches two feeds and hears speech, and an alert arrives every 2.3 s. Its round trip rises from 30 to 150 ms, and 8 s later its downlink falls to 400 kbps with a buffer of 2 s. It then loses over a third of the speech for as long as the cell stays narrow, and sees almost no video. Unlike [speech-3](speech-3-narrow-handover-loses-speech.md), the loss does not end.
- **Cause** (inferred): `VideoWindow` aims at a queue of 130 ms on any path. On this one, the round trip then exceeds 250 ms, so the path counts as choked and each alert holds voice for a round trip. Before the handover fix, the old path's baseline kept the window small after a handover.

| Share of speech on node processes, one run each | Before the handover fix | After |
|---|---|---|
| As above | 0.99 | 0.63 |
| The round trip is always 150 ms | 0.79 | 0.60 |
| Without alerts, mostly in the first 3 s | | 0.82 |
| Without video | | 1.00 |

- **Fix:** Limit the target queue to three fifths of what the idle round trip leaves of 250 ms, and to at least 43 ms. A trial build lost the first 3 s of speech, and little afterwards (0.85 and 0.87 over 20 s). The simulated share rose from 0.96 to 0.99.
- **Test:** `NarrowCellTest.keepsSpeechBesideVideoOnALongRoundTrip`.
