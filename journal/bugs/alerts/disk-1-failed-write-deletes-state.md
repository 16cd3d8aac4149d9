# A failed write deleted synced confirmations and watermarks

**Found by:** independent test of the alert log's fixes (model-run).

**Symptom:** After an expiry, a failed sync and a restart, a guard's order confirmation never reached command, and an expired alert was shown
again (`failed-write-deletes-state`). The fix of upgrade-10 introduced this; no release has it.

**Cause:** `LogCompactor` deleted segments whose other frames were only queued in memory, for as long as the fault lasted. It also deleted
recovered segments whose imported records were not synced, which lost saved alerts.

**Fix:** It copies those frames to the reserve first, and a start loads them. If the copy fails, their segments stay. Nothing is deleted
during an import. A first draft applied the reserve's watermarks after the segments, which gave their successors new indexes.

**Cost:** Without a writable reserve, a full disk keeps the segments with watermarks, and all segments while a confirmation is pending.

**Tests:** `RetentionTest.keepsConfirmationsAndWatermarksAcrossRestartsOnAFullDisk`,
`RetentionTest.keepsTheCursorIfOnlyTheReserveHasTheWatermarkOfADeletedSegment`, `DiskFaultTest.keepsARecoveredSegmentUntilItsImportsAreSynced`.
