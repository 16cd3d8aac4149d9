# A read error moved a cursor past saved alerts

**Found by:** independent test of durable state (model-run).

**Symptom:** One EIO during a read omitted two alerts for good (`read-error-skips-alerts`).

**Cause:** `readEntries` continued past an unreadable entry. The files were intact, so no restart fetched it.

**Fix:** The read stops there. `UnreadableEntries` retries the disk and asks a neighbor, because stopping alone would let one bad sector
hide all later alerts.

**Cost:** An entry that a neighbor supplies has its creation time as its time of arrival.

**Tests:** `DiskFaultTest.readsOnAfterAReadErrorFromTheDiskOrANeighbor`.
