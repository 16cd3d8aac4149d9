# A new bundle ended a sign-in that followed the restoring list

**Found by:** independent test of the node's storage (model-run), on node processes (`renewal-with-new-bundle`).

**Symptom:** A person was removed and restored, and then signed in on a handheld that had neither list. It got them with a new bundle, and signed the person out.
A restart between the two lists had the same effect.

**Cause:** The fix of [shift-5](shift-5-reassigned-badge.md) renews a sign-in only for the same staff ID. That of [holder-2](holder-2-renewal-after-restart.md) stored the result of this comparison, but only once a running node had made it.

**Fix:** The marker holds a hash of the holder's staff ID, from the sign-in on.

**Cost:** One empty file is replaced at each change of holder.

**Test:** `ConcurrentRequestsTest.renewsASignInAfterARestartBetweenTheRemovalAndTheRestoration`.
