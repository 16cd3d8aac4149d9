# Doctor passes a busy RTP port that was added to a running node's configuration (open)

- **Found by:** The independent test of the fixes to the operator's tools on real processes (model-run), case `doctor2.py`.
- **Symptom:** `node.conf` gained an RTP input on a busy port after the node's start. `doctor` exited with 0 until the node was stopped or restarted.
- **Cause:** For a running node, doctor reads `rtp_errors`, which describes the configuration that the node started with.
- **Open:** Binding the port cannot tell the node's own socket from another program's. A fix needs the node's bound ports in its status, and was not built.
- **Test:** The expected failure `DoctorCommandTest.failsABusyRtpPortThatWasAddedSinceTheNodeStarted`.
