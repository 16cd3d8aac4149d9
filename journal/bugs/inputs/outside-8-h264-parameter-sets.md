# outside-8: H.264 with two picture parameter sets is undecodable

**Found by:** independent test of unusual equipment (model-run).

**Symptom.** 0 of 240 pictures decoded, live or exported.

**Cause.** Sets were stored by NAL type, and a keyframe with its own SPS got no stored PPS.

**Fix.** Sets are stored by type and ID, and every keyframe gets all of them.

**Cost.** A few bytes in each keyframe of such a camera.

**Test.** `FrameAssemblerTest.h264KeyframeGetsEveryParameterSet`.
