# A start reported an emergency that had been resolved and had expired

**Found by:** independent check of the fixes to a node's start (model-run), from reading the source, and then on node processes (`expired-at-start`).

**Symptom:** A handheld returned after an expiry, beside the screen and behind 4,000 records. It could report an old emergency and order as urgent.
The runs on node processes (2 of 12 starts) do not separate this from [startup-3](startup-3-slow-processor.md). The test in virtual time does.

**Cause:** The resolution had expired too, so the [resolution query](stores-1-resolved-behind-open-orders.md) got no answer. The watermark came behind the logs of senders with open records.

**Fix:** The record with the watermark answers the query. It closes the restored records at once, without waiting for its predecessors.

**Cost:** One reference for each chain.

**Test:** `RestoredEmergencyTest.omitsEmergenciesThatExpiredWhileTheNodeWasOff`.
