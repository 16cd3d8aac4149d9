# A sign-out on a read-only disk is lost (open)

Found by the independent test of durable state (model-run), in the reproduction on node processes `read-only-sign-out`.

**Symptom.** A holder signed out with both directories read-only and no device in reach. After a restart she was the holder everywhere.

**Cause.** Every record of a sign-out, marker deletions included, needs a writable disk or a peer.

**Fix.** None is possible. Take two runs with a durable sign-in, isolation, a read-only disk and a kill. One has a `sign_out`, and the other does not. The disks and all peers are identical, so the next boot must act alike in both. It must keep the holder in one and drop her in the other. Dropping the holder after every unclean stop would undo durable sign-ins at each flat battery. The reply says `durable: false`, and the write is retried.

**Test.** `AssignmentDurabilityTest.keepsAnIsolatedSignOutThatLeftNoTraceOnTheDisk`, an expected failure.
