# `revoke` succeeded through a full disk

- **Found by** an independent test of the authority and its commands (model-run).
- **Symptom.** After a restart no node had the revocation.
- **Cause.** The API replied before the write.
- **Fix.** It replies after the write, with `durable`. The command fails if that is false, and says so if the node has no neighbor.
- **Cost.** Each published update waits for the disk.
- **Test.** `VenueCommandTest.failsToPublishThroughANodeThatCannotStoreTheUpdate`.
