# A spare without the assignments ended a move

Found by the independent test of durable state (model-run), in the reproduction on node processes `spare-loses-move`.

**Symptom.** A moved guard signed in on a spare that had been off, and was back in the roster's zone for good.

**Cause.** The spare began a new shift above the move, and never revised that.

**Fix.** `HolderService.continueShift` signs the sign-in again when it meets one that lasted until its own shift began. If the old handheld has had another holder by then, nothing shows whether the shift had ended, and the move is not taken over.

**Test.** `ConcurrentRequestsTest.keepsTheSignInAndTheMoveOnASpareThatLackedThem`, `AssignmentModelTest`.
