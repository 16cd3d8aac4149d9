# Footage that was dropped before a restart left no row

- **Found by:** The independent check of the fixes to exports (model-run), case `dropped-then-restart`.
- **Symptom:** A device dropped the end of an emergency out of contact, and restarted. The export had no gap row.
- **Cause:** The spans of dropped clips were only in memory.
- **Fix:** Each span is an empty file until it has been reported eight times.
- **Cost:** At most one empty synced file a second while clips are dropped. A drop is still forgotten if the device restarts within 1 s, or its disk creates no file until then.
- **Test:** `FootageRetentionTest.framesThatWereLostOutOfContactAreReportedAfterRestarts`, with 45 s.
