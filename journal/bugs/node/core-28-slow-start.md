# A start on a slow disk took 15 s

**Found by:** independent test of durable state (model-run).

**Symptom:** 250 update files and an fsync of 50 ms (`slow-start-after-staff-list`).

**Cause:** Start-up synced each file in turn, without a timeout.

**Fix:** Up to 32 threads sync them, and the start waits at most 2 s for each directory.

**Cost:** Short-lived threads at start-up.

**Tests:** `StorageFaultTest.opensAndListsFilesWhoseSyncFailsOrStalls`.
