# An inversion had no `late` mark

**Found by:** independent reproduction of the known issues (model-run), and chaos seed 940023.

**Symptom:** A reader showed alert 2 on a full disk, restarted, and showed alert 1 unmarked (`alert-inversion-without-late-mark`).

**Cause:** The restart erased what the reader had shown.

**Fix:** The reserve keeps it. The case then times out, since it waits for an inversion that does not occur. Without a
usable reserve, the client's cursor is the only memory that outlasts the restart. It lists the last record read of each chain that was not
durable, and a read marks an entry `late` against those too.

**Cost:** See [the reserve](known-1-order-after-disk-faults.md). On a failing disk a cursor grows by about 25 bytes for each chain, up to 64.

**Tests:** `CatchUpTest.marksAnAlertLateAfterOneThatAFullDiskShowedBeforeARestart`, `RandomWriteFaultTest`.
