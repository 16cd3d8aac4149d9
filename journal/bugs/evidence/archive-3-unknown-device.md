# archive-3: An export added a missing guard to the report

- **Found by:** The independent check of the fixes to exports and reports (model-run), on node processes, case `unknown-device`.
- **Symptom:** After an export had named a device that was never switched on, the report listed it as missing for the whole event.
- **Cause:** An unanswered request is stored as an outage, for the export's `pending` row.
- **Fix:** The report skips an outage without a previous report, as its documentation says.
- **Cost:** None.
- **Test:** `SilentDeviceTest.reportOmitsADeviceThatNeverReported`.
