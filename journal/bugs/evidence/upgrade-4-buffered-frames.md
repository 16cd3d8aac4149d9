# Frames that waited for disk space were not pending

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `buffered-frames`.
- **Symptom:** 120 of 150 frames were absent without a row, and `clip_count` was 0.
- **Cause:** The backlog and the status listed only stored clips.
- **Fix:** Both count those frames as one clip.
- **Cost:** None.
- **Test:** `FootageRetentionTest.framesThatAFullDiskHoldsOrDropsAreReportedWithoutAnyClip`.
