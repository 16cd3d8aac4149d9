# The RTP test's keyframe request moved away from the clip's keyframes

- **Found by:** The review of recorded results (model-run).
- **Symptom:** `RtpAndEvidenceTest.receiversKeyframeRequestReachesTheSender` failed with a keyframe every 2 s, and was given one every 4 s. No test made a request just after a keyframe.
- **Cause:** The old test was wrong. A keyframe that the viewer gets after its request answers it, so the camera is rightly not asked.
- **Fix:** Two tests in virtual time fix the order of the two events. A request from 0.13 to 1.9 s after a keyframe that the viewer has reaches the camera within two frames. A keyframe that crosses the request answers it. The product did not change.
- **Tests:** `KeyframeRequestTest.requestAfterACamerasOwnKeyframeReachesTheCamera`, `camerasOwnKeyframeAnswersARequestThatIsInFlight`.
