# Late alerts among neighbors that cannot hear the device

- **Found by:** The [fault seed 5406](../../design/chaos.md#what-is-left) of an earlier generator (model-run), which cannot be replayed. Figures are in virtual time.
- **Symptom:** Behind a one-way partition, a device with one poor two-way link got alerts late.
- **Cause:** It kept fetching from the neighbors that could not hear it.
- **Fix:** db1054c6 chooses such a source only if no other is due, but nobody had checked it against this case.
- **Check:** A device hears 50 neighbors, lacks 300 alerts, and has one two-way link with 50% loss. None of 200 seeds is late, and the slowest takes 4.9 s. With the two rules of that commit disabled, 1 of 30 is late.
- **What is left:** The weak link itself. At 70% loss, 2 of 40 seeds are late with the one-way neighbors, and 5 of 40 without them. With 1,500 alerts at 50% loss, 1 of 12 is late.
- **Test:** `PoorLinkCatchUpTest.catchesUpAmongNeighborsThatCannotHearIt`. It guards the deadline on three seeds, and is too small to detect the removal of those rules.
