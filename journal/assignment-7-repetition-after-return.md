# A repeated sign-in ended a move after the guard returned from a spare (assignment-7)

**Found by** the independent check of the fixes to sign-ins and retired codes (model-run), on node processes.

**Symptom.** As in [assignment-5](assignment-5-move-after-return.md), but the guard signed in on the isolated handheld once more after the move. The move was lost, also before the fix of [holder-6](holder-6-repeated-sign-in.md).

**Cause.** On learning of the spare, the handheld reset the sign-in's start to its last repetition.

**Fix.** It takes the first repetition after the spare's sign-in, from this boot's requests.

**Cost.** None.

**Test.** `ConcurrentRequestsTest.keepsTheMoveOfAGuardWhoReturnedAndSignsInAgain`.

**Still open.** A restart while out of reach loses those requests. The disk has only the first and the last version, which are the same as for a guard who returned after the move and must not get it ([assignment-6](assignment-6-move-before-return.md)). So no rule on the stored state is right for both. Storing every repetition's date would fix it, and was not built. The expected failure is `keepsTheMoveOfAGuardWhoReturnedAndSignsInAgainAfterARestart`.
