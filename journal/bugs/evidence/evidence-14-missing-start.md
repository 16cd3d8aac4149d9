# A missing start record misdated an earlier run

- **Found by:** The independent test of recordings and exports (model-run), case `missing-start-segment`.
- **Symptom:** 0 of 149 frames of an intact incident were exported.
- **Cause:** Two runs shared recording times.
- **Fix:** After damage, a changed difference between the two clocks starts a run. A run ID in each segment was rejected, because old recordings lack it.
- **Cost:** None.
- **Test:** `EvidenceDatingTest.missingStartRecordMisdatesNoEarlierRun`.
