# Footage dropped at a feed's end left no row

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `dropped-tail`.
- **Symptom:** 141 of 239 frames were absent without a row.
- **Cause:** A drop showed only as a skipped index before a later clip.
- **Fix:** The backlog lists dropped clips, and is sent after a drop even without a clip to offer.
- **Cost:** Eight small messages after the last drop.
- **Test:** `FootageRetentionTest.framesThatAFullDiskHoldsOrDropsAreReportedWithoutAnyClip`.
