# An export has no row for footage on a handheld that returned briefly and was switched off

- **Found by:** The independent test of the operator's tools on real processes (model-run), case `brief_return.py`.
- **Symptom:** A guard filmed out of reach. Over 5 minutes later the device was in roll call for 8 s, heard no recorder's announcement, and offered nothing.
  From 90 s after it was switched off, the export said "Gaps: 0. Pending: 0" without its video, and the report listed nothing.
- **Cause:** An outage that began over 5 minutes after the period cleared the device, whether or not it had been in contact in those minutes.
- **Wrong guess:** A return while the recorder's disk is full was thought to trigger it too. On real processes the two outages merged and the row stayed; only a scripted recording shows that variant.
- **Fix:** The 5 minutes count only time outside the device's outages and the recorder's gaps. They add up, so a short stall of the recorder does not start them again.
- **Cost:** A silent device that has filmed nothing keeps its `pending` row in those cases too.
- **Tests:** `UnreportedFootageTest.warnsAfterABriefReturn`, `warnsAfterContactWithARecorderThatCouldNotStore`, and the control `doesNotWarnAfterFiveMinutesOfContact`.
