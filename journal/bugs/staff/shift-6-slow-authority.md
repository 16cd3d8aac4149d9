# A slow clock at the authority revived an ended sign-in

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`slow-authority`).

**Symptom.** The administrator's clock was 5 minutes behind. A list removed a person, and the next one restored the person and the sign-in.

**Cause.** The fix of core-11 compares the sign-in's time with the listing's, which is the authority's wall clock.

**Fix.** A removal that has been the device's latest list for 10 s is final. Still open: a handheld that gets both lists within 10 s has only the clocks, which look the same as for a sign-in that followed both.

No rule in the mesh closes that. A right clock that prepares both lists 5 minutes before the sign-in, for a later `venue publish`, gives every node the same signed lists at the same instants, and that sign-in must stay. Only the administrator's computer could tell, by asking a node for the time, which a list that is prepared offline cannot.

**Test.** `ConcurrentRequestsTest.revivesNoEndedSignInWhenTheAuthorityHasASlowClock`; the expected failure `revivesNoIsolatedSignInWhenTheAuthorityHasASlowClock`.
