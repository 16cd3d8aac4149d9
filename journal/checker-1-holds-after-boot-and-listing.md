# The checker reported two deliberate holds of alerts

- **Found by:** The fault seeds 15000264, 15000421 and 15000953 (model-run).

| Seed | Report | Cause | Change |
|---|---|---|---|
| 15000264 | `alert_saved_early`, with no copy | The check infers a copy from a show within 500 ms. The witnesses had restarted 186 ms before the saved report, and [held their subscriptions](disk-4-resolved-while-off.md) until 514 ms after it. The audit of the synced bytes passed. | A peer that was connected to the sender also counts if it shows the alert within 500 ms of the end of that hold. |
| 15000421, 15000953 | `alert_missed` for 15 and 24 s on one guard | Command had suspended that guard on another island. A watermark that listed it crossed, but the suspension did not, so it [withheld alerts](known-6-suspended-device-shows-alerts.md) as intended. The check knew only of suspensions that the device itself reported. | No alert is owed to a device after a suspension that nobody asks to end, and that some device holds to the end. |

- **Cost:** In those two cases the checks are weaker. `alert_saved_unsynced` still reads the disks of every witness, and a reinstated device or one whose suspension is lost is checked as before.
- **Tests:** `AlertPromisesTest.replicaThatHasJustStartedCountsIfItShowsAfterItsHold` and `StaffPromisesTest.suspendedDeviceIsOwedNoAlertUnlessItsSuspensionIsLost`, each with cases that must still fail.
