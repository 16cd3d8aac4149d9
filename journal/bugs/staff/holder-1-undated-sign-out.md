# A sign-out with an old date ended the move on a spare

Found by the independent check of the fixes to sign-ins, moves and pins (model-run), on node processes (`old-handheld-old-date`).

**Symptom.** A moved guard's battery died, and they took a spare. The old handheld booted out of reach with an old date, was signed out, and restarted. The guard lost the move.

**Cause.** The fix of shift-2 read the sign-out's version as its date. That version was only raised above the sign-in, so it preceded the change of device.

**Fix.** A change of holder drops the move only if its clock was past the sign-in that it ends. One that is corrected later is judged again. A clock that is behind by less can still end the move, as in known-11.

**Test.** `ConcurrentRequestsTest.keepsAMoveWhenTheOldHandheldLaterChangesHolderWithAnOldDate`.
