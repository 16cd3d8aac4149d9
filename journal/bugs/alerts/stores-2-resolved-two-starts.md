# Handhelds that started together reported a resolved emergency

**Found by:** independent test of the node's storage (model-run), on node processes (`resolved-two-starts`).

**Symptom:** Three handhelds were off while an emergency was resolved, and started together beside the screen. 18 of 24 starts reported it as urgent.

**Cause:** The wait of [disk-4](disk-4-resolved-while-off.md) ended at the first digest that equaled the node's own, which came from another of the three.

**Fix:** An equal digest does not end the wait. With that alone, 5 of 24 starts on an overloaded host still timed out. The
[resolution query](stores-1-resolved-behind-open-orders.md) therefore goes to any neighbor with a longer log, without waiting for the handshake.

**Still open:** The wait can time out on a host that lacks CPU time, as [disk-4](disk-4-resolved-while-off.md) describes. At a load average of 55 to 80 on 32 cores, 0 of 24 starts failed. At 130 to 170,
11 of 60 did, and so did 5 of 10 starts of a single handheld. [startup-3](startup-3-slow-processor.md) found the main cause.

**Cost:** A boot whose log has open records holds its subscriptions for the whole 0.7 s, unless all of them turn out to be resolved.

**Test:** `RestoredEmergencyTest.omitsAResolvedEmergencyIfTheFirstNeighborWasOffToo`.
