# Two delayed emergencies have each other's video

- **Found by:** The independent check of the fixes to exports (model-run), case `two-emergencies-out-of-contact`.
- **Symptom:** Both exports had both videos, although all clocks were right. The fix of evidence-10 caused this.
- **Cause:** Without an earlier measurement of the sender's clock, each alert and resolution is an interval up to its arrival, and these overlap. The interval also spans any outage that ended up to 90 s before: 2 h in case `alert-during-restart`.
- **Fix:** Each backlog has its device's uptime, and how far its wall clock has stepped since its first alert of this boot. One report after an alert's arrival then dates it. The first guess, that each alert needs a monotonic time, would have changed the signed records.
- **Cost:** 16 bytes in each backlog.
- **Test:** `EvidenceDatingTest.delayedIncidentHasNoVideoOfItsSendersNextEmergency` and `reportedClockStepCutsNoVideo`, and `FootageRetentionTest.backlogReportsAClockStepSinceAnAlert`.
