# A spare that restarted forgot its holder's move

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`move-after-spare-restart`).

**Symptom.** Command moved a guard whom it showed on the old handheld. The spare applied the move, was killed, and started out of reach in the old zone.

**Cause.** Only assignments that name the device were written at once. Others wait 1 s plus 25 ms for each assignment in the table.

**Fix.** A move of the holder is written at once to both copies, whichever device it names.

**Test.** `ConcurrentRequestsTest.storesAMoveThatNamesTheHoldersPreviousDeviceAtOnce`.
