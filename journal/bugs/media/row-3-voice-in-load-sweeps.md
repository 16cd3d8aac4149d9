# Voice is lost beside video in the load sweeps (row 3)

Found by `chaos --kind load --seed 12000000` (model-run): 6 of the first 50 sweeps lost over a tenth of the speech, all under a jam at the talker. Figures are simulated.

**Trace.** No queue held the voice. A chunk collided at two or three hops, each repair took 100 to 300 ms, and the sum passed 400 ms.

| Cause | Fix |
|---|---|
| Video's load stretched voice's timeouts up to 15 times, although a request was answered within 5 ms. The pause for voice also delayed voice's own repairs and acknowledgements. | Voice has its own `ChannelTiming`, and waits for no pause. |
| Routed video signals did not pause. In seed 12000057, about 1,000 feed requests became 14,600 frames, and with replies, demands and hop acknowledgements took 39% of the airtime. | The router drops them during a pause. |
| The pause needed 55% utilization, and was over after 60 ms. | It needs 30%, and doubles to 480 ms while the loss recurs. |

| Variant, on 15 of the worst scenarios of seeds 12000000 to 12000099 | Voice |
|---|---|
| None | 0.805 |
| Only the signals pause | 0.863 |
| Only voice's own timing | 0.892 |
| Both, from 30% utilization | 0.964 |

The growing pause raised ten harder runs from 0.75 to 0.86.

| 100 other sweeps, from seed 12000100 | Before | After |
|---|---|---|
| Fail for voice | 9 | 3 |
| Fail for any limit, mostly the served feeds | 25 | 30 |
| Voice at the most feeds | 0.953 | 0.982 |
| Served feeds there | 5.8 | 5.3 |
| Reports of `unreachable` there | 851 | 1,010 |

The first run of these seeds, without the growing pause, also failed 3 for voice, and 25 in all. Those three (12000133, 12000145 and 12000187) were then among the harder runs.
They still fail, with voice at 0.44, 0.66 and 0.89, where it was 0.04, 0.42 and 0.48. They were not traced.

**Not kept.** A second copy of each voice chunk, custody transfer for all voice, and dropping feed requests only at their origin gained little.
A pause that grows only for chunks that are 280 ms overdue lost most of its gain. One that grows beside a pin made `pinned` miss on 8 of 12 seeds, with voice at 0.998 either way.

**Cost.** At a jam of 92%, `pinned` misses a limit on 4 of 12 seeds instead of 1, because voice repairs sooner. A viewer whose probes are dropped at a distant hop can report `unreachable` for a source that only lacks airtime.

**Tests.** `LossOrderTest.keepsMostSpeechBesideTheViewersOfManyCameras` and `pausesVideoWhileVoiceGoesMissing`. `LossOrderKnownIssuesTest` expects the remainder.
