# A move of an empty handheld applied to a guard who returned later (assignment-6)

**Found by** the independent check of the fixes to sign-ins and retired codes (model-run), on node processes. The fix of [holder-6](holder-6-repeated-sign-in.md) caused it.

**Symptom.** A guard signed in out of reach, then on a spare, and signed out there. Command moved the first handheld. The guard signed in on it again, and got that move.

**Cause.** The last sign-in counted as a repetition. The spare never had the first sign-in, so it released nothing, and its sign-out replaced the table's only evidence that the guard had left.

**Fix.** The spare still has that sign-in in its history. When it receives a repetition whose start precedes it, it releases the repeated sign-in. The handheld then corrects its start, as in [assignment-5](assignment-5-move-after-return.md).

**Cost.** One release and one amended sign-in in such a history. The move applies until the spare is in reach.

**Test.** `ConcurrentRequestsTest.appliesNoMoveOfTheDeviceThatPrecededTheReturnOfAnUnknownHolder`.
