# The checker reports two deliberate holds of alerts

- **Found by:** The fault seeds 15000264, 15000421 and 15000953 (model-run).

| Seed | Report | Cause |
|---|---|---|
| 15000264 | `alert_saved_early`, with no copy | The check infers a copy from a show within 500 ms. The witnesses had restarted 186 ms before the saved report, and [held their subscriptions](disk-4-resolved-while-off.md) until 514 ms after it. The audit of the synced bytes passed. |
| 15000421, 15000953 | `alert_missed` for 15 and 24 s on one guard | Command had suspended that guard on another island. A watermark that listed it crossed, but the suspension did not, so it [withheld alerts](../staff/known-6-suspended-device-shows-alerts.md) as intended. The check knows only of suspensions that the device itself reports. |

- **Attempt, undone:** The checker counted a witness that showed the alert after its hold, and owed no alert to a device whose suspension stood to the end. Both made it weaker,
  and it would have excused a real early save or a real miss in those states. The checker is unchanged, so such seeds fail and must be read.
- **Exact alternative, not built:** The history would record each hold, and the checker would compare against that.
- **Fix of the first hold:** Only a subscription whose cursor precedes a restored open record waits. The others have nothing to omit, and waited 0.7 s even for a new emergency.
  The seed had stopped failing before, because histories had shifted, so `RestoredEmergencyTest.delaysNoSubscriptionThatHasReadTheOpenEmergencies` constructs its case.
- **Still open (checker-1):** A subscription with an unread open record still waits, and so can show a new alert 520 ms after its sync. That misses no deadline, but the checker then reports `alert_saved_early`.
  A shorter wait would raise more resolved emergencies. The expected failure is `RestoredEmergencyTest.showsANewAlertSoonAfterItsSyncBehindUnreadEmergencies`.
- **The second hold** is [listed-1](../staff/listed-1-withheld-alerts.md).
