# The shipped unit disabled updates_directory on another disk (operator-5, outside-6)

- **Found by** an independent test of the operator's tools, and of the deployment (model-run).
- **Symptom.** One erased data directory undid a revocation, while /health and doctor passed.
- **Cause.** `ProtectSystem=strict`, and a failure that was only logged.
- **Fix.** The unit has `ProtectSystem=full`. An unusable directory fails /health and doctor, and the copy goes beside the credentials. systemd itself
  was not run.
- **Cost.** Outside /usr, /boot, /etc and home directories, only file permissions confine the node's writes.
- **Test.** `LostDataDirectoryTest.reportsAnUnusableUpdatesDirectoryAndKeepsTheSecondCopyElsewhere`.
