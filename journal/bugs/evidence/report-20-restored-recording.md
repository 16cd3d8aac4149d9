# After a recording is restored from a backup, an export has no row for a later upload (open)

- **Found by:** The independent test of the operator's tools on real processes (model-run), case `lost_upload.py restore`.
- **Symptom:** A guard filmed out of reach and uploaded after the backup. After the restore, the incident's export lacked all 178 frames and had no row.
- **Cause:** The backup also restores `last-segment`, so no segment seems to be missing. The recording equals that of a plain restart, with a device that filmed nothing.
- **Open:** No rule in the export can tell the two apart. Applying the fix of report-17 to every restart was analyzed and not built: it would mark each guard who was out of contact at an ordinary restart.
  A fix needs a backlog that counts the device's deleted clips, or a copy of `last-segment` that a restore does not replace. A later clip of the same boot already exposes the loss.
- **Test:** The expected failure `UnreportedFootageTest.marksAnUploadThatARestoredBackupLacks`.
