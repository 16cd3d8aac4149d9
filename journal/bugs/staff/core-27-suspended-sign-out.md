# A suspended device accepted a sign-out

Found by the independent test of durable state (model-run), in the reproduction on node processes `suspended-sign-out`.

**Symptom.** Whoever found a suspended handheld could remove its holder from the wall.

**Cause.** `signOut` lacked the check.

**Fix.** It is refused with `suspended`. The same report noted that a relay accepted `sign_in`; that is `forbidden`.

**Test.** `ConcurrentRequestsTest.refusesASignOutOnASuspendedDevice` and `refusesASignInOnARelay`.
