# A bucket of 340 assignments was never repaired

Found by the independent test of durable state (model-run), by reading the code.

**Symptom.** A node that lacked one transfer of a device with hundreds of moved holders would never fetch it.

**Cause.** Transfers of people were bucketed by device, and a fetch skipped a bucket whose hashes exceeded a datagram.

**Fix.** They are bucketed by staff ID, and a fetch truncates its list.

**Test.** `ConcurrentRequestsTest.repairsTheTransfersOfADeviceThatHadManyHolders`.
