# Two delayed emergencies have each other's video

- **Found by:** The independent check of the fixes to exports (model-run), case `two-emergencies-out-of-contact`.
- **Symptom:** Both exports had both videos, although all clocks were right. The fix of evidence-10 caused this.
- **Cause:** Without an earlier measurement of the sender's clock, each alert and resolution is an interval up to its arrival, and these overlap. The interval also spans any outage that ended up to 90 s before: 2 h in case `alert-during-restart`.
- **Fix:** Open. Exact times need the sender's monotonic clock in each alert.
- **Expected-failure test:** `EvidenceDatingTest.delayedIncidentHasNoVideoOfItsSendersNextEmergency`.
