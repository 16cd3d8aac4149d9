# One unreadable file failed every export

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `unreadable-segment`.
- **Symptom:** Exit 2 with "Input/output error", and likewise for a damaged `credentials-path`.
- **Cause:** Neither error was handled.
- **Fix:** The segment is a gap, and the damaged path leaves the export unsigned.
- **Cost:** None.
- **Test:** `ExportCompletenessTest` and `ExportVerificationTest`.
