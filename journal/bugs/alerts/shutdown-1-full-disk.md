# SIGTERM on a full disk dropped accepted alerts (shutdown-1)

- **Found by** the independent test of the core on node processes (model-run).
- **Symptom.** A guard with a full disk submitted an emergency, and the node got SIGTERM on the reply. 10 of 12 never reached command.
- **Cause.** The [shutdown task](core-3-sigterm-drops-alerts.md) wrote the queue to a new segment. The reserve is written when a failure is reported, and the event loop
  had stopped by then. A write to the reserve that was in flight also held back later frames.
- **Fix.** At a shutdown, the unsynced frames always go to the reserve too, after any write in flight. A start already skips those that a segment has.
- **Wrong guess.** The test still failed with the fix. The test disk applied a write to the reserve in its completion, which a stopped node never runs. It now does so first, as for appends.
- **Cost.** One write to the reserve at a shutdown with unsynced frames.
- **Test.** `DiskFaultTest.keepsAcceptedRecordsInTheReserveAtShutdown`.
