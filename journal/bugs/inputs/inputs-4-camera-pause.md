# inputs-4: a camera that pauses loses the rest of its keyframe interval

**Found by:** independent test of cameras and radio gateways on node processes (model-run).

**Symptom.** After a pause of 2.5 s, 240 of 360 pictures were neither shown nor stored, and the export had no gap.

**Cause.** The feed ended after 2 s without packets, and the input then waited for a keyframe, although no packet was missing.

**Fix.** The feed lasts 15 s without packets. After 2 s another client may take the camera, as before. Pictures that viewers cannot use, because they are late or follow the feed's end, are stored.

**Rejected without building.** Ending the feed at 2 s and replaying the pictures since the keyframe: they are past their deadline. A timeout of one keyframe interval: it still costs viewers up to that
interval after each pause, and the interval is unknown until the second keyframe.

**Cost.** A camera that is switched off stays in the list of feeds for 13 s longer. Its viewers are told `not_publishing` after 0.9 s, as before. In Chromium, the wall said "the camera is off or has failed" from 1.5 s until the check ended at 20 s, as that of 4f563c45 did.

**Tests.** `RtpGatewayTest.feedOutlastsAPauseOfItsCamera`, `picturesAfterTheEndOfTheFeedAreStored`, `otherClientTakesAnIdleCameraAndTheRestIsAGap`.
