# A handover to a slower and narrower cell lost up to 2 s of speech (speech-3)

Found by an independent test of [the handover fix](media-4-handover-interrupts-feeds.md) (model-run), and a regression of it.

**How it showed.** A guard watches three feeds and hears 24 s of speech. Its round trip rises from 20 to 160 ms, and its downlink falls to 600 kbps.
Voice is 0.962 over 16 simulated seeds, and was 0.995 before that fix. On node processes it is 0.970 and 0.976, against 0.994.

**Cause.** Once the new round trip is accepted, video resumes with the old cell's window, and queues ahead of voice. The window then never shrank: its queue dropped the probes or bunched their replies, so the guard reported only prompt ones. A trace showed 104 kB in flight every 0.94 s, with a measured delay of 179 ms.

| Attempt, simulated on 10 seeds | Voice | Base share in `handover-feeds` |
|---|---|---|
| None | 0.958 | 1.00 |
| The window is not restored | 0.965 | 0.92 |
| The rate is not restored | 0.969 | 0.88 |
| The window does not double | 0.982, and 0.93 at worst | 1.00; the doubling is what shortens joins on long paths |

Resetting the window to 4, 12 or 20 kB during speech left the same seeds at 0.95 and 0.96, and cut the base share to 0.68 to 0.93.

**Fix.** A full window also counts as a queue if any probe, answered or not, stayed unacknowledged for longer than the target. It does not double after a change of path. Voice is 0.987 to 0.995 on 12 simulated seeds, and the base share in `handover-feeds` stays 1.00.

**Cost.** Probes that a lossy cell drops in a row hold a full window at the delivered rate for one sample.

**Test.** `HandoverTest.keepsSpeechAfterAHandoverToANarrowCell`.
