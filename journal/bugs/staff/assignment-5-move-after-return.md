# A move was lost after the guard returned from a spare (assignment-5)

**Found by** the independent check of the fixes to sign-ins and retired codes (model-run), on node processes. The fixes of [holder-6](holder-6-repeated-sign-in.md) and [core-24](core-24-move-misses-holder.md) caused it together.

**Symptom.** A guard's handheld left coverage. The guard used a spare, signed out there, and signed in on the handheld again. Command, which showed no holder, moved the handheld. Once it was in reach, no device had the move.

**Cause.** The second sign-in counted as a repetition of the first, which the transfer named as ended. The handheld corrected that only while the spare still had the guard's sign-in.

**Fix.** A repetition of a sign-in that the screen saw end starts at its own version. That needs no amendment, so the move also reaches a third handheld. The handheld also takes its release as evidence that the guard left.

**Cost.** One more amended sign-in in such a history.

**Test.** `ConcurrentRequestsTest.movesAGuardWhoReturnedToAnIsolatedHandheld` and `carriesTheMoveOfAGuardWhoReturnedToAnIsolatedHandheldToTheNextOne`. `AssignmentModelTest` missed it, because it takes the devices' zone for a person who changed device and was signed out in one partition.
