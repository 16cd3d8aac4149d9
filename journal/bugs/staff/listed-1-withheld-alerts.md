# Open: a guard withholds all alerts while it cannot fetch its suspension

- **Found by:** The fault seeds 15000421 and 15000953 (model-run). The first still fails.
- **Symptom:** A guard that did not know itself suspended showed no alert for 13 s, until the run ended.
- **Cause:** Command had suspended it on another island. Alerts crossed a brief link with a watermark that listed the guard, but the signed suspension did not. The guard [waits](known-6-suspended-device-shows-alerts.md) for it, or for a screen.
- **Why the guard cannot fix it:** In one history the suspension is in force, and showing the alert breaks `suspension_leak`. In another, command has reinstated the guard since, and withholding it breaks `alert_missed`. The guard hears the same in both.
  Ending the wait after a timeout was the earlier behavior, and caused that leak.
- **Not built:** Each alert datagram could carry the signed suspensions, at 80 bytes each. Beside the longest alert they do not fit. Separate broadcasts exist, and a brief link can miss them.
- **Test:** `SuspensionCatchUpTest.showsANeighborsAlertUnlessItKnowsItsSuspension` (expected failure).
