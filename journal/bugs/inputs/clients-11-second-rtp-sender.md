# clients-11: a rejected sender takes the camera's keyframe requests

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** After a second sender had tried the input for 1 s, a new viewer got no picture.

**Cause.** The feedback address was learned from any datagram.

**Fix.** It is learned only from accepted packets, and from RTCP with the stream's SSRC.

**Cost.** None.

**Test.** `RtpGatewayTest.rejectedSenderDoesNotTakeTheKeyframeRequests`.
