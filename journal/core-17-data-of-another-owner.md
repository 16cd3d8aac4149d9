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
- **Open.** A directory that an earlier release has already run under two owners is adopted. Archiving it would withhold the present owner's unsent
  alerts, and removing single records from the log was not attempted. `omitsAnotherVenuesAlertsThatRelease050HasAlreadyAdopted` is an expected failure.
