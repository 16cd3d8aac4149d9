# outside-18: an RTP keepalive presses the talk button

**Found by:** independent test of unusual equipment (model-run).

**Symptom.** An idle gateway held the floor and sent empty frames.

**Cause.** Any packet counted as speech.

**Fix.** A packet without payload only advances the sequence.

**Cost.** None.

**Test.** `RtpGatewayTest.keepalivesAreNoSpeech`.
