# outside-11: the voice input ignores RTCP on the standard port

**Found by:** independent test of unusual equipment (model-run).

**Symptom.** A gateway that stops its RTP clock was heard only in its first transmission.

**Cause.** `VoiceInput` opened one socket.

**Fix.** It opens the next port too.

**Cost.** That port must be free of other uses.

**Test.** `RtpGatewayTest.voiceInputTakesSenderReportsOnTheNextPort`.
