# An export was signed with a guard's credentials

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `archived-recording-signer`.
- **Symptom:** The export gave no warning, and failed verification.
- **Cause:** The default credentials were not checked.
- **Fix:** They must be the recorder's, or the export says that it is unsigned.
- **Cost:** None.
- **Test:** `ExportVerificationTest.guardsCredentialsOrADamagedPathLeaveTheExportUnsigned`.
