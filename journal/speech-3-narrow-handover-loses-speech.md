# A handover to a slower and narrower cell loses up to 2 s of speech (speech-3, open)

Found by an independent test of [the handover fix](media-4-handover-interrupts-feeds.md) (model-run), and a regression of it.

**How it showed.** A guard watches three feeds and hears 24 s of speech. Its round trip rises from 20 to 160 ms, and its downlink falls to 600 kbps.
Voice is 0.962 over 16 simulated seeds, and was 0.995 before that fix. On node processes it is 0.970 and 0.976, against 0.994.

**Cause** (inferred). Once the new round trip is accepted, video resumes with the old cell's rate and window, and queues ahead of voice.

| Attempt, simulated on 10 seeds | Voice | Base share in `handover-feeds` |
|---|---|---|
| None | 0.958 | 1.00 |
| The window is not restored | 0.965 | 0.92 |
| The rate is not restored | 0.969 | 0.88 |
| The window does not double | 0.982, and 0.93 at worst | 1.00; the doubling is what shortens joins on long paths |

None removes the loss. The handover fix stays, because without it feeds stop for 20 s.

**Test.** `HandoverTest.losesSpeechAfterAHandoverToANarrowCell`, an expected failure.
