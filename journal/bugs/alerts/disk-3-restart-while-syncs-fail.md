# A restart while syncs failed repeated and lost alerts

**Found by:** independent test of the alert log's fixes (model-run), and `RandomWriteFaultTest`.

**Symptom:** With failing or stalled syncs and restarts (`random-faults`), a client read up to 39 alerts twice, and out of order on the second
reading. Up to 16 unsaved alerts that their sender had shown reached nobody.

**Causes and fixes:**

| Cause | Fix |
|---|---|
| After a failed sync, the next write to the reserve overwrote the previous one. | Each write repeats the unsynced frames. |
| A stalled sync blocked the reserve's later writes. | A second thread syncs. |
| A frame that two failed writes had left counted as synced, and got a receipt. | One of the copies must be in a mirror. |
| A start whose sync failed took entries below a checkpoint as unsynced, and gave them new indexes. | A checkpoint shows that they are synced. |

A power loss before any sync still loses an unsaved alert, as [the guarantees](../../../docs/reference/guarantees.md#alerts) say.

**Cost:** One more thread. While syncs fail, each write to the reserve is up to 1 MiB.

**Tests:** `RandomWriteFaultTest`, `StorageFaultTest.writesTheReserveWhileItsSyncStalls`, `DiskFaultTest.keepsItsOwnAlertsInAReserveWhoseSyncFails`,
`DiskFaultTest.givesNoReceiptForFramesThatSeveralFailedWritesLeft`.
