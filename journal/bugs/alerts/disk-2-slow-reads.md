# A slow disk delayed reads

**Found by:** independent test of the alert log's fixes (model-run).

**Symptom:** With 30 ms for each read, a client needed 18 s for 3,000 stored alerts (`slow-reads`), and 7 s before reads had a timeout. One
run also returned entries with another `received_at_ms`.

**Cause:** Each 16 KiB block took two system calls, and the event loop waits for reads only a tenth of its time. A record that a neighbor
supplied meanwhile had no time of arrival.

**Fix:** A block takes one system call, and sequential reads take 128 KiB. The same read takes 1.5 s, and 1.3 s without the delay. `LogEntry`
keeps the time of arrival.

**Cost:** 8 bytes for each entry, and a read buffer of up to 128 KiB.

**Tests:** `DiskFaultTest.readsALongLogInFewBlocks`, `DiskFaultTest.keepsTheTimeOfArrivalOfARecordThatANeighborSupplies`.
