# inputs-9: a step of the sender's wall clock silences later transmissions

**Found by:** independent test of cameras and radio gateways on node processes (model-run).

**Symptom.** 150, 0 and 0 of 150 packets were played from a sender that stops its RTP clock between transmissions.

**Cause.** `SenderClock` credits a rise of the wall clock's lead over the RTP clock above its maximum. After a step back of 1 h, no pause reached that maximum.

**Fix.** A fall of over 100 ms resets the maximum. If the wall time itself fell, the step may hide a pause, so the two reports' arrival times stand in for it. A report with a wall time of 0 is ignored.
A report just before the first packet now counts.

**Rejected.** Crediting every rise: jitter would add up, and hide a real delay.

**Tests.** `OpusDepacketizerTest.wallClockStepDoesNotHideLaterPauses`, `reportBeforeTheFirstPacketCounts`.
