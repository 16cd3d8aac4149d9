# known-18: the age of RTP media without sender reports (open)

**Found by:** reproduction of the documented limits on node processes (model-run).

**Symptom.** Video that is 3 s late from its first packet passes as fresh. Video whose sender stops its RTP clock for 1.7 s stays frozen until the sender restarts.

**Why timestamps cannot fix it.** A sender that starts at time 0 behind a delay of 3 s, and one that starts at 3 s with no delay, produce the same packets at the same
times, since the first timestamp is random. One must be dropped and the other shown. Likewise, a clock that stops for 1.7 s and a path whose delay grows by 1.7 s
produce the same packets. In the second pair the node keeps the promise of age, and drops them.

**Failed attempt.** Resynchronizing the clock after 5 s of late frames without a report resumes the frozen feed. But `standingDelayStaysLateForAnHourAndAcrossBackwardStep`
then delivered 150 frames as fresh that were 3 s old, which is the worse fault.

**Rejected.** A sender report's wall time would bound the initial delay only if the sender shares the node's clock. Loopback does not show that, because a local program can
forward a camera's packets, and a camera with a slow clock would then never be shown. It would not help a sender without reports either.

**Left to try.** Viewers of the frozen feed are told `not_publishing`, which could be a reason of its own.

**Test.** Expected failures in `FrameAssemblerTest.streamThatIsDelayedFromItsFirstPacketIsLate` and `streamResumesAfterItsClockStoppedWithoutAReport`.
