# Pre-roll from before a restart was evicted

- **Found by:** The independent test of recordings and exports (model-run), case `pre-roll-after-restart`.
- **Symptom:** 149 of 149 frames were evicted first, without a gap row.
- **Cause:** Only the present boot's clips were marked, and a boot without an uploaded clip left no trace.
- **Fix:** The pre-roll continues into earlier boots as if the restart took no time. The backlog reports what this boot has dropped of each boot.
- **Cost:** An emergency within 30 s of a boot can protect up to 90 s of older footage, because its keyframes are unknown.
- **Test:** `FootageRetentionTest` and `BacklogExportTest`.
