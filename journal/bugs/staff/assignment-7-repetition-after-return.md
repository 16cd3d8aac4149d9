# A repeated sign-in ended a move after the guard returned from a spare (assignment-7)

**Found by** the independent check of the fixes to sign-ins and retired codes (model-run), on node processes.

**Symptom.** As in [assignment-5](assignment-5-move-after-return.md), but the guard signed in on the isolated handheld once more after the move. The move was lost, also before the fix of [holder-6](holder-6-repeated-sign-in.md).

**Cause.** On learning of the spare, the handheld reset the sign-in's start to its last repetition.

**Fix.** It takes the first repetition after the spare's sign-in. `SignInHistory` keeps up to 64 repetitions of the last sign-in, and the snapshot stores them like other replaced sign-ins.

**Failed attempt.** The first fix took the repetitions from this boot's requests, which a restart out of reach lost. The first and the last version alone are the same as for a guard who returned after the move and must not get it ([assignment-6](assignment-6-move-before-return.md)).

**Measured.** 800 random histories of an isolated handheld with a right clock had sign-ins, sign-outs, restarts, a spare and one move. 26 ended in the wrong zone with the first fix, and none with the second. With a clock two minutes behind, the same 179 of 400 fail with both ([known-11](known-11-old-clock.md)).

**Cost.** About 200 bytes in the handheld's snapshot for each repetition, until its next shift. No format changes.

**Test.** `ConcurrentRequestsTest.keepsTheMoveOfAGuardWhoReturnedAndSignsInAgain`, `keepsTheMoveOfAGuardWhoReturnedAndSignsInAgainAfterARestart` and `datesTheReturnOfAGuardAmongStoredRepetitions`.
