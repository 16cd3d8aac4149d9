# outside-10: a restarted RTP sender is dropped after a short transmission

**Found by:** independent test of unusual equipment (model-run).

**Symptom.** 0 of 300 frames of the next transmission were played.

**Cause.** A step back of up to 100 packets counted as the same stream after any silence, and the rest then looked late.

**Fix.** After 1 s of silence, any step back starts a new stream.

**Cost.** A duplicate packet that arrives after 1 s of silence counts as a new stream.

**Test.** `FrameAssemblerTest.senderThatRestartsWithItsSsrcAfterAShortTransmissionLosesNothing`.
