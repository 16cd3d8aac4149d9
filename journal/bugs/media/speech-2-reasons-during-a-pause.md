# Wrong reasons during the pause for voice (speech-2)

Found by an independent test of the growing pause for voice (model-run), and a regression of it.

**How it showed.** On node processes, a crashed camera was reported as `no_airtime` beside a listener with a poor link, and a feed that the pause had stopped as `waiting_for_keyframe`.

**Cause.** Any pause of 60 ms replaced `unreachable` for 1.5 s, and none replaced `waiting_for_keyframe`.

**Fix.** Only 240 ms of continuous pause counts. For 2.5 s it replaces both reasons, but not an `unreachable` that was already reported.

**Not kept.** Letting probes and their replies pass the pause gave exact reasons, but voice in `jammed-cameras-voice` fell from 0.94 to 0.62 (simulated).

Letting only command's probes and replies pass, since the screen gets most false reports, cut those from 15 to 13 a run, and voice from 0.91 to 0.88 (24 seeds).
A missing route cannot identify a failed camera either: under the jam, its neighbor still had a route 6 s after the crash.

**Limit.** A camera that fails during long pauses is `no_airtime` until they end. A probe that a distant hop drops can still cause a false `unreachable`: about 12 reports among 250 watches in `jammed-cameras-voice`, and 80 before the pause grew.

**Tests.** `VideoPauseTest.crashedCameraIsReportedUnreachableDespiteShortPauses` and `feedThatPausesForVoiceIsReportedAsNoAirtime`.

**Expected failures.** Both are in `VideoPauseKnownIssuesTest`, and search up to 20 seeds. `reportsACameraThatCrashesDuringALongPauseAsUnreachable`: `no_airtime` still stands 6 s after the crash on 5 of 10 seeds; without the talker, all 10 report `unreachable` within 2 s. `reportsNoConnectedCameraAsUnreachable`: 9 to 15 false reports on each of 3 seeds. It does not trace where the probes are lost.
