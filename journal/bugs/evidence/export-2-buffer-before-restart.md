# Frames that awaited disk space vanished at a restart without a row

- **Found by:** The independent check of the fixes to exports (model-run), case `buffered-then-restart`.
- **Symptom:** A device with a full disk filmed for 8 s out of contact, and restarted. The export had no gap row.
- **Cause:** Nothing on disk showed that those frames had existed.
- **Fix:** The clip that waits for space has the marker of a dropped one until it is written.
- **Cost:** One empty file while the disk is full.
- **Test:** `FootageRetentionTest.framesThatWereLostOutOfContactAreReportedAfterRestarts`, with 8 s.
