# Uninformed neighbors took every resolution query

**Found by:** independent check of the fixes to a node's start (model-run), on node processes (`running-peer-behind`).

**Symptom:** A handheld started beside the screen and six handhelds whose logs were longer than its own, but lacked a resolution. It reported the resolved order as urgent in 5 of 6 starts,
on a build that already had the fix of [startup-3](startup-3-slow-processor.md). Without those handhelds, 0 of 6 did.

**Cause:** The [resolution query](stores-1-resolved-behind-open-orders.md) went out every 250 ms, to whichever longer log was heard first.

**Fix:** A digest that is longer than all that were asked gets a query at once. 0 of 6 starts reported the order.

**Cost:** Up to 8 more queries in a boot.

**Test:** `RestoredEmergencyTest.omitsAResolvedEmergencyAmongNeighborsThatLackTheResolution`.
