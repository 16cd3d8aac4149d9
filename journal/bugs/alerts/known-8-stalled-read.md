# A stalled read stopped the node

**Found by:** independent reproduction of the known issues (model-run).

**Symptom:** An emergency was not sent, and the watchdog exited with 70 (`node-exit-on-stalled-read`).

**Cause:** The event loop read the log itself.

**Fix:** `TimedReader` reads on other threads and bounds the wait. Fully asynchronous reads were rejected, because one `GET /alerts` after a
restart would return an empty page on a healthy disk.

**Cost:** A thread handoff for each block. A stall blocks the loop for up to 0.4 s. Listing a directory has no timeout.

**Tests:** `StorageFaultTest.stalledReadTimesOutAndARetryTakesItsResult`.
