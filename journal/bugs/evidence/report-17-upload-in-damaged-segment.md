# An export has no row for a late upload that was in a damaged or missing segment

- **Found by:** The independent test of the operator's tools on real processes (model-run), case `lost_upload.py damaged` and `missing`.
- **Symptom:** A guard filmed out of reach and uploaded after the incident. With that segment damaged, the export lacked all 178 frames and had no row.
- **Cause:** The damage's `gap` row has the time of the lost records, outside the selection. The device's backlogs were in the same segment.
- **Fix:** A device gets a `gap` row, and an entry of lost footage in the report, if it was out of contact since the period's start, and before the damage had neither sent a backlog
  after the period nor had 5 minutes of contact.
- **Not chosen:** Extending every damage's row back to the recording's start would mark all earlier incidents after each power loss that tears a record.
- **Cost:** The row says "may be lost", and also appears if the damaged records held no upload. The index keeps the time of each backlog.
  A device that stayed in contact, and whose routine offers were all delayed into the damaged part, gets no row.
- **Tests:** `UnreportedFootageTest.marksAnUploadThatAMissingSegmentMayHaveHeld`, and the control `ignoresAMissingSegmentAfterTheDevicesReport`.
