# An inversion had no `late` mark (open without a reserve)

**Found by:** independent reproduction of the known issues (model-run), and chaos seed 940023.

**Symptom:** A reader showed alert 2 on a full disk, restarted, and showed alert 1 unmarked (`alert-inversion-without-late-mark`).

**Cause:** The restart erased what the reader had shown.

**Fix:** The reserve keeps it. The case then times out, since it waits for an inversion that does not occur. If the sender loses its disk
and the reader's reserve is also full, missing or unwritable, the mark is still absent.

**Cost:** See [the reserve](known-1-order-after-disk-faults.md).

**Tests:** `CatchUpTest.marksAnAlertLateAfterOneThatAFullDiskShowedBeforeARestart` (an expected failure without a reserve).
