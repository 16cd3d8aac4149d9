# A fast clock revived a pin that another screen had removed

Found by the independent check of the fixes to sign-ins, moves and pins (model-run), on node processes (`pin-fast-screen`).

**Symptom.** A cut-off screen removed a pin and restarted. A screen whose clock was 5 minutes ahead started beside the one that had pinned, and the pin returned.

**Cause.** The fix of shift-7 raised every recent change at each advance of command's time. The restarted screen could no longer raise its later one.

**Fix.** After the first reading, a change is raised only against one that its own clock cannot have dated. Two screens whose clocks are behind by less than a change's age therefore do not correct it.

**Still open.** A boot's first reading raises every change, as it did before shift-7, so the pin still returns if that reading comes from the fast screen. The pinning screen cannot tell this from its own old date, which is the likelier fault. In both runs it has an unconfirmed pin, a reading 5 minutes ahead, and then an unpin that is dated between the two. If its own clock is behind, the pin is the later change and must win; if the reading is fast, the unpin is. The restarted screen has no monotonic age to add, so no rule serves both.

**Test.** `PinsTest.fastClockOfAThirdScreenDoesNotUndoTheLaterChangeOfARestartedScreen`; the expected failure `fastFirstReadingDoesNotUndoTheLaterChangeOfARestartedScreen`.
