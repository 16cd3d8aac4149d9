# The pinned feed missed its limits three times as often (pause-1)

Found by a review of seed sweeps (model-run), and a regression of [row 3's fix](row-3-voice-in-load-sweeps.md). Figures are simulated.

**Symptom.** `pinned` missed a limit on 21 of 96 seeds, and on 7 before 3ab13447. Joins took up to 2.4 s, and the feed froze for up to 6 s.

**Causes.**

- The pause dropped the pin's own `Demand`. On seed 29 the screen dropped three in a row, so the camera learned of the pin after 1 s. Until then the routine feeds ran, and caused the pause.
- A routine feed stayed beside the pin up to a load of 0.58. Voice's prompter timeouts take 35 to 55% more frames under the jam, so the remainder no longer covered a keyframe or a deeper jam.

**Fix.** A pin's demand passes the pause. On a jammed channel, routine feeds beside a pinned one are stopped at the admission limit, which is also the load at which they may return.

| Variant | Seeds that miss | The pin's live share | Voice |
|---|---|---|---|
| Before 3ab13447 | 7 of 96 | 0.972 | 0.993 |
| None | 21 of 96 | 0.961 | 0.998 |
| No pause | 14 of 48 | 0.952 | 0.995 |
| Voice uses video's timeouts, and no signal is dropped | 21 of 96 | 0.970 | 0.993 |
| Only the demand passes | 12 of 48 | 0.960 | 0.998 |
| ... and voice's timeouts stretch with foreign traffic | 12 of 48 | 0.955 | 0.996 |
| ... or voice's custody transfer uses video's timeouts | 12 of 48 | 0.949 | 0.999 |
| Only the lower threshold | 10 of 96 | 0.978 | 0.999 |
| **The lower threshold, and the demand passes** | 6 of 96 | 0.980 | 0.999 |

**Wrong guess.** The longer pause was not the cause: it does not grow beside a pin, and removing it gained nothing.

**Cost.** Under a jam, a routine feed that would have fitted beside a pin until the next keyframe is refused. Runs without a pin, such as the load sweeps, are unchanged.

**Tests.** `PinDuringPauseTest` and `TerminatorTest.onlyARoutineFeedYieldsToAPinAboveTheAdmissionLimitUnderAJam`. The remaining misses are [row 31](../tests/row-31-single-seed-tests.md).
