# clients-13: RTP speech that waited in a paused node counts as fresh

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** After 100 s of silence, frames had deadlines up to 600 ms after their capture.

**Cause.** The allowance for clock drift was bounded by an arrival time that the pause had delayed.

**Fix.** A packet that is read just after a pause gets no such allowance, and does not change the clock.

**Cost.** None.

**Test.** `FrameAssemblerTest.packetThatWaitedThroughAPauseGetsNoCreditForDrift`.
