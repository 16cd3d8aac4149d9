# `doctor` passes a node that cannot bind an RTP port or read its floor plan

- **Found by:** A lead of the independent test of the export fixes on real processes (model-run), case `doctor_cases.py`.
- **Symptom:** Every row was `ok` although another program held an RTP port, an input's address was absent, or `floor_plan` named no file.
- **Cause:** These faults do not stop the node, by design, and `doctor` had no check for them.
- **Fix:** For a stopped node, `doctor` binds all RTP and RTCP addresses at once, so that two settings in conflict fail too. Beside a running node, a bind cannot
  tell the node's socket from another program's, so the node lists its unbound addresses in the status. `doctor` reads the floor plan as the node does.
- **Cost:** The status has a new field, `rtp_errors`. `/health` does not report these faults, and the image's format is not checked.
- **Tests:** `DoctorCommandTest.failsAnRtpPortThatAnotherSocketHolds`, `failsAnRtpInputOnTheRtcpPortOfAnother`, `failsARunningNodeUntilItHasBoundItsRtpPort`,
  `failsAFloorPlanUntilItsFileExists`.
