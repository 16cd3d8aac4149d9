# A recorder calls a whole incident incomplete once two more recorders start (partly open)

- **Found by:** The independent test of the export fixes on real processes (model-run), case `third.py`.
- **Symptom:** One screen recorded an emergency with every frame. Two screens with lower IDs then began to record. The first one's export gained a gap
  that said to export on the other two, which had none of it. Its report changed from "footage exists" to "unknown".
- **Cause:** The fix of report-7 starts the gap at the recording's start, and the report took it for a time without live feeds.
- **Fix:** The report keeps "footage exists", and this gap replaces only "no camera seen". The row says to export on the others as well.
- **Open:** The export still has the `gap` row. Two later starts were analyzed, and neither was built. Starting at the first excluded heartbeat brings report-7 back
  for footage that was captured earlier and offered later. Starting 5 minutes before it, or at an earlier outage, keeps this case's row, because the
  recorders started about 40 s after the resolution. An idle device sends no backlog, so the recording cannot tell it from one whose routine offer was delayed.
  A fix needs a report from the devices.
- **Cost:** None.
- **Tests:** `ExportCompletenessTest.thirdRecorderReportsTheFootageThatItHasAndNoOtherVerdict`, and the expected failure
  `incidentThatWasUploadedBeforeTwoMoreRecordersStartedHasNoGap`.
