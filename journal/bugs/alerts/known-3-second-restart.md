# A second restart lost the order

**Found by:** independent reproduction of the known issues (model-run).

**Symptom:** A catch-up showed 2, 1, 3 (`alert-order-after-second-restart`).

**Cause:** A merge ordered only the present boot's chain.

**Fix:** `EarlierBootMerger` signs one for an earlier chain of this disk. A restored backup can make the fetched chain the newer one, so the
sender's wall clock must agree; if it was set back, the chains stay unordered.

**Cost:** Record kind 18. A device that got the record before the merge still marks it `late`.

**Tests:** `CatchUpTest.keepsTheOrderIfASenderWithALostDiskRestartsBeforeItsMerge`.
