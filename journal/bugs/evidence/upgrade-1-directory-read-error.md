# One failed directory read stopped the recorder

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `recorder-readdir-error`.
- **Symptom:** The recorder stayed in `disk_error`, or never asked a device again.
- **Cause:** `Files.list` fails with an unchecked exception, which left the busy flags set.
- **Fix:** Listings throw `IOException`, and both tasks report any failure.
- **Cost:** None.
- **Test:** `SegmentRemovalTest.uncheckedFailureOfAWriteDoesNotStopTheQueue`.
