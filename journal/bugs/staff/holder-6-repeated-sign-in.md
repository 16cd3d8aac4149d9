# A repeated sign-in out of reach ended a move

Found by the independent check of the fixes to sign-ins, moves and pins (model-run), on node processes (`random-shifts`, seed 12).

**Symptom.** A guard signed in out of reach. Command, which showed no holder, moved that device. The guard signed in on it again, and had no move once it was in reach.

**Cause.** A move without a staff ID applies only to a sign-in that precedes it, and the second sign-in replaced the first. It is a variant of [core-24](core-24-move-misses-holder.md).

**Fix.** A repeated sign-in carries the version of the first, and a move of the device applies from there. Command's time corrects that version too, or an old date would adopt every earlier move. The handheld clears it on learning that the person had another device in between.

**Cost.** 1 byte in a sign-in, and 6 in a repeated one.

**Test.** `ConcurrentRequestsTest.keepsTheMoveOfAnUnknownHolderWhoSignsInAgainOutOfReach`, and its two `appliesNo` neighbors for the limits of the rule.
