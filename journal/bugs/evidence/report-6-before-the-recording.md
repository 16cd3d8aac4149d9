# An export of a time before the recording says "Gaps: 0"

- **Found by:** The independent test of the operator's tools on real processes (model-run).
- **Symptom:** A screen began to record after the recorder died, and copied the alert log. Its export of an earlier, filmed incident
  had 0 of 74 frames, and no `gap` or `recording_start` row.
- **Cause:** The time before the recording was a gap only if its first segments had been removed.
- **Fix:** It is a gap whenever `--from`, or the earliest time of the alert, precedes the recording. If only the 30 s before an alert do,
  the `recording_start` row says so.
- **Cost:** The gap also appears if the devices kept that footage and uploaded it later.
- **Test:** `ExportCompletenessTest.incidentFromBeforeTheRecordingHasAGap`.
