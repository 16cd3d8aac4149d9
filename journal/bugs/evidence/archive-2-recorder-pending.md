# archive-2: A recorder warned of its own footage

- **Found by:** The independent check of the fixes to exports and reports (model-run), on node processes, case `paused-recorder`.
- **Symptom:** After a pause or a restart, an emergency's export said that the recorder had been out of contact and might hold footage.
- **Cause:** The recorder is in its own roll call, and had missed its own reports.
- **Fix:** The warnings of silent devices skip the recorder. Its reported clips keep their rows.
- **Cost:** None.
- **Test:** `SilentDeviceTest.omitsTheRecorderThatMissedItsOwnReports`.
