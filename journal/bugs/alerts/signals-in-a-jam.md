# Media signals and gradient rounds delayed alerts in a jam

**Found by** running `scenarios/regressions/chaos-920579.yaml` on four seeds after [the flow controller](../../design/flow-controller.md) and [the gradient's rounds](../../design/command-gradient.md). All figures are simulated.

**Symptom.** 23 devices restart with empty disks under a jam of over 89%. Some lacked alerts for over 5 s (`alert_missed`).

**Cause.** While alerts were overdue, 4f563c45 dropped every media message. The flow controller stops the streams, but signals such as their announcements
still went out in the highest access class. Each round also sent separate adverts in the class of beacons, which no pacer spaces.
In such a crowd each extra frame costs more deliveries than it adds.

| Build | Misses on seeds 920579, 1, 2, 3 | Reach p99, s | Signals and beacons in second 17 of seed 920579, ms of airtime |
|---|---|---|---|
| 4f563c45 | 0, 0, 0, 0 | 1.5, 2.7, 1.4, 2.4 | 0 and 46 |
| 6da56db1 with the rounds | 3, 46, 0, 21 | 2.7, 3.6, 2.3, 3.0 | 17 and 80 |
| a42e0bb1 with the fix | 0, 0, 0, 0 | 2.3, 2.3, 2.8, 2.5 | 0 and 43 |

**Fix.** While even emergency speech yields to alerts, which needs a jam, routing drops media signals, and rounds travel only in periodic beacons.
No media flows then, so neither has a use. The two parts were not measured separately.

**Tests:** `RadioAirtimeTest.signalsOfMediaYieldToAlertsOnlyTogetherWithEmergencyVoice`, `RoundWaveTest.roundsTravelOnlyInBeaconsWhileAllMediaYieldsToAlerts`.
