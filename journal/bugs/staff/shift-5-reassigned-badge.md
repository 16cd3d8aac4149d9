# A new staff list turned a holder into another person

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`reassigned-badge`).

**Symptom.** A list that gave one guard's badge to another was prepared. The first guard signed in, and the list was published. Every device then showed the second person on that handheld.

**Cause.** The fix of core-11 renews a sign-in that follows its code's new listing, and did not compare staff IDs.

**Fix.** Only the person whom the device has shown as its holder in this boot is renewed. For a restart during that catch-up, see [holder-2](holder-2-renewal-after-restart.md).

**Test.** `ConcurrentRequestsTest.endsASignInWhoseCodeAPreparedListGivesToAnotherPerson`.
