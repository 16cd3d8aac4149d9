# Video freezes for 2 s if the mesh path fails during an uplink's hold-down (open)

- **Found by:** The independent test of the core's promises (model-run), on node processes. The previous build has it too.
- **Symptom:** A camera has a working cell, and one radio neighbor that leads to a screen. The relay restarts, and 5.4 s later the neighbor is killed. Video stops for 1.9 to 2.7 s, against 0.1 to 0.2 s without the restart.
- **Cause:** `RelayPath` adds 500 ms to the round trip of a path that is held down. That exceeds `CommandGradient.MAX_QUEUED_ROUND_TRIP_US`, so the uplink is usable only if `isCutOff()`, which needs 2 s without a tick (`CommandTicks.PATH_TIMEOUT_US`). Until then, the gradient has only the dead mesh path, although `GuardUplink` has been isolated and a bridge since 0.9 s. The hold-down starts at 1 s and doubles up to 16 s with each failure, a congested probe included, until the path has been stable for 30 s.
- **Wrong guess:** That one restart is enough at 5.4 s. In the simulator, it delayed a fallback 0.5 s after the restart (0.9 to 1.1 s), and none from 2 s on. A traced run on node processes had gaps of 0.1 s after hold-downs of 1 and 4 s, and of 2.9 s during one of 8 s. The part of that gap beyond 2 s was not traced; the script's camera sends a keyframe only once a second.
- **Tried:** `GuardUplink.updateOffer` offers the round trip without the penalty while `isIsolated`. That halves the freeze, but 3 of 8 seeds still exceed 1 s.

| Simulated, 8 seeds, four restarts of the relay | Longest freeze |
|---|---|
| The neighbor crashes after the hold-down | 0.15 to 0.17 s |
| ... during the hold-down | 1.74 to 2.18 s |
| ... during the hold-down, with the change | 0.91 to 1.21 s |

- **Not kept:** The change was measured on this scenario only. A jam also isolates guards for 0.9 s, and the penalty is what keeps their feeds off a congested cell, so it needs the sweeps of jams and shared cells first.
- **Test:** `UplinkFallbackTest`, with an expected failure during the hold-down and a control after it.
