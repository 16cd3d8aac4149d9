# Saved alerts came out of order after a disk fault (open for a lost disk)

**Found by:** independent reproduction of the known issues (model-run), and chaos seeds 9202206 and 9204264.

**Symptom:** A sender restarted on a full, stalled or lost disk, and readers showed 2 before 1.

**Cause:** The next boot did not have alert 1, and so named no predecessor.

**Fix:** Unsynced entries go to a preallocated reserve before they are sent or shown. A marker with only the ID was rejected: alert 2 would
wait for a predecessor that may be out of reach. The checker's exemption for full disks is gone.

For a lost or wholly unwritable disk no fix is possible. The sender and its neighbors are then in the same state as if alert 1 had never
been sent, in which case they must show alert 2 within 5 s. Alert 1 follows it, marked `late`.

**Cost:** 1 MiB for each data directory, and up to 200 ms for each alert on a failing disk.

**Tests:** `DiskFaultTest.keepsOrderCursorsAndRequestIdsInTheReserveAcrossRestarts`, `RandomDiskFaultTest`;
`CatchUpTest.keepsTheOrderIfASenderWithALostDiskMeetsOnlyDevicesThatLackItsLog` (expected failure).
