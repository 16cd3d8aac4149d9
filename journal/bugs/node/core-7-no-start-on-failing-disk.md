# A node did not start on a failing or read-only disk (core-7, outside-7)

**Found by:** independent test of durable state (model-run), and independent test of operating conditions (model-run).

**Symptom:** Exit code 2 at each start (`no-start-with-failing-sync`, `no-start-read-only`).

**Cause:** The start-up sync and the lock file's open threw.

**Fix:** A read-only directory takes a shared lock, which must become exclusive before any write. An unsynced file is still read, and its
unmirrored tail is written again before it earns a receipt. Treating it as unreadable was rejected, since the node would lose its keys.

**Cost:** A node still needs an existing lock file and a readable or configured API token.

**Tests:** `StorageFaultTest.opensAndListsFilesWhoseSyncFailsOrStalls`, `DiskFaultTest.givesNoReceiptForABatchThatStartupCouldNotSync`. The
read-only mount needs root, and was checked only on node processes.
