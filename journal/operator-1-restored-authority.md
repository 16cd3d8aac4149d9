# An older authority undid a key change

- **Found by** an independent test of the operator's tools (model-run).
- **Symptom.** Its checkpoint took every node back to epoch 0, and a restart locked them out.
- **Cause.** `publish` compared only an update that the checkpoint had dropped, and nodes took a lower epoch.
- **Fix.** The authority keeps a digest of every version and compares the node's. Nodes never lower the epoch, and refuse a checkpoint that omits a
  revocation. Other differences in a bundle of a second history are not detected.
- **Cost.** About 10 bytes of authority.key for each update.
- **Test.** `VenueCommandTest.refusesARestoredAuthorityWhoseCheckpointHidesTheDifference`,
  `KeyRecoveryTest.refusesTheCheckpointOfAnAuthorityThatLacksARevocation`.
