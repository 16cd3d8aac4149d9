# A sign-out with a slow clock kept a move

Found by the independent test of durable state (model-run), in the reproduction on node processes `sign-out-keeps-move`.

**Symptom.** A handheld that was 2 minutes slow stayed moved after `sign_out`.

**Cause.** The version was not raised above the device's transfer.

**Fix.** Sign-ins and sign-outs exceed every slot that they end.

**Test.** `ConcurrentRequestsTest.endsAMoveAtASignOutWithASlowClock`.
