# A disk that the log had filled stayed full

**Found by:** independent test of upkeep (model-run).

**Symptom:** No byte was free after every alert had expired (`log-fills-disk`).

**Cause:** A compaction needs an idle writer and space for its copy.

**Fix:** After a failed write, `LogCompactor` deletes the segments without an unexpired alert, drops expired entries from the queue, and
writes the watermarks again.

**Cost:** A crash within that second fetches the watermarks from a neighbor.

**Tests:** `RetentionTest.freesAFullDiskOfExpiredAlertsAndKeepsTheOthers`.
