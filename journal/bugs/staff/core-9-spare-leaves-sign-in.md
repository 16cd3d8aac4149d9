# A sign-in and sign-out on a spare left the old sign-in

Found by the independent test of durable state (model-run), in the reproduction on node processes `spare-leaves-sign-in`.

**Symptom.** A person signed in and out on an isolated spare, and stayed the holder of her dead handheld.

**Cause.** Only a sign-in in force released others, and the sign-out had overwritten it.

**Fix.** `SignInHistory` stores the last sign-in of 32 holders, and each still releases earlier ones. I rejected a replicated slot for each person, which would add up to 800 kB to every catch-up. A history with a fast clock would have ended later sign-ins too, so a sign-in states the highest holder version that its device knew.

**Test.** `ConcurrentRequestsTest.endsTheEarlierSignInAfterTheSpareHasSignedOutAndRestarted`, `AssignmentModelTest`.
