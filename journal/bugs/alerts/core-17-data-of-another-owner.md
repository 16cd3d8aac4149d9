# A data directory was used under another venue or ID (core-17, operator-3, operator-4, authority-3)

- **Found by** an independent test of the core, the tools and the authority (model-run).
- **Symptom.** A new venue awaited a key that did not exist, or showed the old venue's orders. A reinstalled screen spread what was signed on it after
  its revocation.
- **Cause.** Nothing in the directory named its owner.
- **Fix.** `DataOwner` keeps an empty marker, and renames another owner's data. Refusing to start was rejected, because the guard would have no
  emergency button. An unmarked directory's owner is inferred from updates_directory, which release 0.3.0 lacks.
- **Cost.** An earlier ID's unsent alerts and footage stay on the disk, unsent.
- **Test.** `LostDataDirectoryTest.archivesTheDataOfAnotherVenueAndRestoresItWithItsBundle`, `doesNotLoadTheAlertsOfAnotherDeviceId`.

## Unmarked and external directories

- **Fix.** Without a marker or an updates_directory, `ForeignLog` checks the alerts' signatures. Stored updates are no evidence: they have no checksum, so a
  foreign one looks like a corrupt one. Another venue's files in a `record_directory` move to a subdirectory.
- **Test.** `LostDataDirectoryTest.recognizesAnotherVenuesLogWithoutAMarkerOrAnUpdatesDirectory`, `archivesAnotherVenuesRecordingInAnExternalDirectory`.

## A directory that an earlier release has run in two venues

- **Fix.** `ForeignRecords` verifies the first entry that each boot stored, and clients get no entry of a foreign chain. Archiving the directory would
  withhold the present owner's unsent alerts. I also rejected removing the records: a sender's later records name its foreign chain as a predecessor,
  so this device would lose them, and never accept its next ones.
- **Cost.** At each start, one signature check for each boot that has entries in the log, and one for each foreign chain.
- **Test.** `ForeignRecordsTest`, `LostDataDirectoryTest.omitsAnotherVenuesAlertsThatRelease050HasAlreadyAdopted`.
- **Open.** A record whose sender this venue lacks cannot be verified. It is hidden only after a foreign record of the same boot. Otherwise the node has the
  same evidence as one that has lost that sender's enrollment with both copies of its updates, and must show the alert.
  `ForeignRecordsTest.omitsTheRecordsOfAVenueThatSharesNoSenderWithThisOne` is an expected failure. A device without the foreign chains still cannot
  store the records that name them until they expire, because a record is stored only after its predecessors.

## Records that start-up queues again

- **Found by** a reading of the code (model-run), and reproduced in the simulator only.
- **Symptom.** If start-up could not sync the log's last batch, and that batch was of another venue, its emergencies were shown.
- **Cause.** `restoreUnsyncedFrames` did not apply `ForeignRecords`. The reserve's entries take the same path, but release 0.5.0 had no reserve.
- **Fix.** Both paths apply the check, to the frame as it was stored.
- **Cost.** One more signature check for a boot that has entries only there.
- **Test.** `ForeignRecordsTest.omitsAnotherVenuesRecordsInABatchThatStartUpCannotSync`.
