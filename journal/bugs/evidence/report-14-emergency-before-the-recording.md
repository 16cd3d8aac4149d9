# A new recorder's report says "no camera seen" for an emergency from before its recording

- **Found by:** The independent test of the export fixes on real processes (model-run), case `late_recorder.py`.
- **Symptom:** A screen began to record after an emergency was filmed and resolved, and copied the alert log. Its report said "no camera seen", and had no gap.
- **Cause:** The report listed the incident by its arrival, but the time before the recording was a gap only if `--from` selected it.
- **Fix:** That gap starts at the earliest time of any listed alert, so the picture is "unknown".
- **Cost:** As in an export, the gap also appears if that footage was uploaded later, or if the alert's time is only uncertain.
- **Test:** `ExportCompletenessTest.pictureOfAnEmergencyFromBeforeTheRecordingIsUnknown`.
