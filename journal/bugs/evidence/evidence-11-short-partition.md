# An alert was dated exactly at its arrival

- **Found by:** The independent test of recordings and exports (model-run), case `short-partition-alert`.
- **Symptom:** The period around its true time, 18 s earlier, was empty.
- **Cause:** Without a recorded outage, no delay was assumed.
- **Fix:** An unmeasured alert may be 40 s old, which roll call cannot see.
- **Cost:** Incidents of a handheld with a wrong clock and no footage start 40 s earlier.
- **Test:** `EvidenceDatingTest.alertOfAFastClockMayHaveBeenDelayedWithoutAnOutage`.
