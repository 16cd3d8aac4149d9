# An earlier sign-in undid a move of the device

Found by the independent test of durable state (model-run), in the reproduction on node processes `move-misses-holder`.

**Symptom.** Command moved a device whose sign-in it had not received, and the move vanished.

**Cause.** A transfer without a staff ID was ignored while there was a holder.

**Fix.** It applies to the holder whose sign-in precedes it, and goes along to a spare. Still open: if that holder also takes a spare before the partition heals, the spare can get the wrong zone. That is 2 of 400 seeds of the model test.

**Test.** `ConcurrentRequestsTest.movesAHolderWhoseSignInTheScreenLacked`; the expected failure `AssignmentModelTest.carriesTheMoveOfADeviceToItsHoldersSpare`.
