# A repeated sign-in out of reach ends a move

Found by the independent check of the fixes to sign-ins, moves and pins (model-run), on node processes (`random-shifts`, seed 12).

**Symptom.** A guard signed in out of reach. Command, which showed no holder, moved that device. The guard signed in on it again, and had no move once it was in reach.

**Cause.** A move without a staff ID applies only to a sign-in that precedes it, and the second sign-in replaces the first. It is a variant of [core-24](core-24-move-misses-holder.md).

**Fix.** Open, and not attempted. A sign-in would have to carry the time since which its person has held the device.

**Test.** The expected failure `ConcurrentRequestsTest.keepsTheMoveOfAnUnknownHolderWhoSignsInAgainOutOfReach`.
