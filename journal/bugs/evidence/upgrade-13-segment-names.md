# Segment names were reused

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `segment-names-reused`.
- **Symptom:** A second archiving replaced the first event's file.
- **Cause:** Numbers came from the files present.
- **Fix:** `last-segment` keeps the highest number.
- **Cost:** One synced file for each segment.
- **Test:** `SegmentRemovalTest.nextRunDoesNotReuseAnArchivedName`.
