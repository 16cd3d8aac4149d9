# Doctor passes a stopped node whose RTP or RTCP port equals its mesh port

- **Found by:** The independent test of the fixes to the operator's tools on real processes (model-run), case `doctor2.py`.
- **Symptom:** `doctor` exited with 0, and the node then could not bind the RTP input.
- **Cause:** Doctor released each interface's port before it bound the RTP ports.
- **Fix:** It binds the RTP ports again while it holds each interface's port.
- **Cost:** None measured.
- **Test:** `DoctorCommandTest.failsAnRtpOrRtcpPortThatEqualsTheMeshPort`.
