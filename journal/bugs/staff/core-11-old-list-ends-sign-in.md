# A replaced staff list ended a later sign-in

Found by the independent test of durable state (model-run), in the reproduction on node processes `old-list-ends-sign-in`.

**Symptom.** A person on lists 1 and 3 signed in after list 3, on a handheld with list 1, and was signed out by the roster.

**Cause.** Roster versions cannot tell that sign-in from one before list 2, which must stay ended.

**Fix.** A listing has the authority's wall time, for 7 bytes a person. The handheld renews its sign-in if it is later by both its own clock and command's. Otherwise it releases it, so no clock step revives it. Comparing versions on every node would have let a fast clock revive a removed person.

**Test.** `ConcurrentRequestsTest.keepsASignInThatFollowedTheListThatRestoredItsPerson` and `endsAnIsolatedSignInThatPrecededItsPersonsRemoval`.
