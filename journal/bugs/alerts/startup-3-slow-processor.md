# A slow processor spent the wait for resolutions on its own start

**Found by:** independent check of the fixes to a node's start (model-run), when the controls of two other cases failed. Case `slow-processor`.

**Symptom:** A handheld with a quarter of the processor time started beside the screen, and reported a resolved order in 6 of 6 starts. At full speed on an overloaded host, 3 of 6 did.

**Cause:** The 0.7 s of [disk-4](disk-4-resolved-while-off.md) ran while the first polls blocked the event loop. A trace showed the first query after 235 to 330 ms, and in a failing start none before the timeout.

**Fix:** The wait is seven steps of 100 ms, and a late step counts as one. 0 of 6 slow starts reported the order.

**Cost:** The wait grows by the time that the loop is blocked. The first event came 0.2 to 0.4 s after the reply to the subscription, and 0.1 s before the fix.

**Test:** `RestoredEmergencyTest.omitsAResolvedEmergencyIfTheEventLoopBlocksAfterItsFirstPoll`.
