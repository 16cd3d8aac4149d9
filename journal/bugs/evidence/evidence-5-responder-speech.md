# A responder's pending speech had no row

- **Found by:** The independent test of recordings and exports (model-run), case `responder-speech-pending`.
- **Symptom:** 0 of 200 speech frames with "Pending: 0".
- **Cause:** Only named devices were checked for missing clips.
- **Fix:** An emergency checks every device. A backlog flag says whether its clips can have emergency speech, so that bystanders' backlogs add no rows. The first version listed any device's dropped clips, and `IncidentCommandTest` caught an unrelated camera in the export.
- **Cost:** One bit in the backlog.
- **Test:** `ExportCompletenessTest` and `BacklogExportTest`.
