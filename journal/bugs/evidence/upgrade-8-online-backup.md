# A restored recorder skipped alerts

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `online-backup`.
- **Symptom:** An alert that was raised during the copy was never recorded.
- **Cause:** The cursor was trusted if its segment existed.
- **Fix:** The cursor's file has the segment's size.
- **Cost:** None.
- **Test:** `AlertCopierTest.cursorIsIgnoredIfItsSegmentWasCopiedBeforeItsAlerts`.
