# SIGTERM dropped accepted alerts

**Found by:** independent test of durable state (model-run).

**Symptom:** With a 100 ms fsync, an emergency accepted just before SIGTERM was on no device afterwards (`sigterm-drops-alert`).

**Cause:** The node drained the storage thread, but not the frames queued behind the batch in flight.

**Fix:** `NodeContext.runShutdownTasks` signs what is unsigned and writes the queue to a new segment. Snapshots flush delayed writes the
same way.

**Cost:** One more segment after such a stop.

**Tests:** `DiskFaultTest.writesTheRecordsBehindTheBatchInFlightAtShutdown`, `SnapshotFileTest.writesADelayedStateAtShutdown`.
