# A guard's node with an RTP video output never started

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `guard-video-output`.
- **Symptom.** With `rtp_video_outputs`, a guard's node exited with 70 at every start, also in 0.5.0. A screen's did not.
- **Cause.** The output's watch broadcast a keyframe hint before the node had started its network. The tests' network accepted that.
- **Fix.** The RTP gateway starts after the network, and the tests' network refuses an earlier send.
- **Test.** `VideoOutputTest`.
