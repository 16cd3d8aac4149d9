# A move outlived a sign-out that was made out of coverage

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`isolated-sign-out`).

**Symptom.** A moved guard signed out beyond coverage, and signed in on another handheld. Every device kept the ended move. Random requests on node processes showed the same after another person had taken the first handheld.

**Cause.** The new sign-in copies the move of the one that it believes in force, and nothing withdrew it.

**Fix.** A device that learns that a sign-in which it released had ended before starts a new shift. It does so once, on receipt: the evidence in the other device's slots is overwritten later. Still open: before the first handheld is in reach, the guard changes device again, or its next holder does; random requests on node processes still showed both.

**Failed attempt.** A device also dropped the move if the person's last known release led to a third device whose holder had changed since. Without its exemption for replaced holders, the model test failed 47 of 500 seeds before and after: one seed was fixed, and another broke. A slot keeps only its latest assignment, so the end of a shift is usually overwritten. A fix needs a replicated record of each person's ended sign-ins.

**Test.** `ConcurrentRequestsTest.endsAMoveOnlyIfAnIsolatedSignOutPrecededTheNextSignIn`; the expected failure `endsAMoveWhenTheGuardReturnsToAnIsolatedHandheldAfterASignOut`.
