# bundle-1: A recorder's restart moved an earlier incident

- **Found by:** The independent check of the fixes to the authority and to exports (model-run), case `recorder-clock-back`.
- **Symptom:** After the recorder restarted with its clock set back, a delayed incident was exported without any of its 74 frames. The fix of export-6 caused this.
- **Cause:** A clock report dated every earlier alert, also across a downtime that the recorder's wall clock had misjudged.
- **Fix:** Only reports of the run in which the alert arrived count, and they put no upper bound inside an earlier run.
- **Cost:** A delayed alert stays an interval if the recorder restarts before its sender reports, or between its creation and its arrival.
- **Test:** `EvidenceDatingTest.recordersClockChangeAcrossARestartMovesNoEarlierAlert` and `resolutionInAnUnmeasuredDowntimeCutsNoEarlierVideo`.
