# An older authority undid a key change

- **Found by** an independent test of the operator's tools (model-run).
- **Symptom.** Its checkpoint took every node back to epoch 0, and a restart locked them out.
- **Cause.** `publish` compared only an update that the checkpoint had dropped, and nodes took a lower epoch.
- **Fix.** The authority keeps a digest of every version and compares the node's. Nodes never lower the epoch, and refuse a checkpoint that omits a
  revocation.
- **Cost.** About 10 bytes of authority.key for each update.
- **Test.** `VenueCommandTest.refusesARestoredAuthorityWhoseCheckpointHidesTheDifference`,
  `KeyRecoveryTest.refusesTheCheckpointOfAnAuthorityThatLacksARevocation`.

## A checkpoint undid a staff removal

- **Fix.** A checkpoint's first update names the digests of the last 32 commands, and each later one that of its predecessor. A node with another digest
  refuses it, and asks for that version again only after 5 s. Digests in every update were rejected: nodes of 0.5.0 could not take a revocation.
- **Cost.** Up to about 220 bytes in a checkpoint, and 7 in each of its updates. Release 0.5.0 cannot read such a checkpoint.
- **Test.** `SecondHistoryTest.refusesACheckpointThatWouldUndoAStaffRemoval`.
- **Open.** The device with the restored authority's bundle keeps the removed person. Both histories have the same signature key and no common order, so it
  cannot tell which is the newer. `SecondHistoryTest.learnsOfAStaffRemovalThatItsHistoryOmits` is an expected failure.

## Nodes append ordinary updates of the older copy

- **Open.** Only a checkpoint names its ancestors. A node takes the older copy's other updates from its own version on, and `publish` then refuses it.
  `SecondHistoryTest.keepsTheHistoryThatTheNewestAuthorityCanPublishTo` is an expected failure.
- **Failed attempt.** I named the predecessor in every update. That test then passed, but `takesALaterStaffRemovalOfTheNewestAuthority` failed: the device
  with the older copy's bundle refused every later update of the newest copy, and kept a removed person. Release 0.5.0 could also take no revocation.
- **Why no rule serves both.** The two copies have the same bytes when they part, and sign deterministically. Swap their roles, with the same commands at
  the same times, and a node gets the same updates. It must refuse the other history's update in one run, and take it in the other. This also covers the
  bundle that keeps a removed person: applying the removals of both histories would let an older copy remove people whom the newest lists.
  Only the administrator knows which copy is the newest.
