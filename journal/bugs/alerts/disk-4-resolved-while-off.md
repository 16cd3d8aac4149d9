# A start reported an emergency that was resolved while the node was off

**Found by:** independent check of recorded client histories (model-run), as `resolved_reported_urgent`.

**Symptom:** After a restart, a new subscription got a resolved emergency in `urgent_alerts`, and its resolution 0.1 s later. An old disk was
not needed: it showed in 4 of 4 plain restarts.

**Cause:** The node listed the open records of its disk before it had heard a neighbor.

**Fix:** Subscriptions wait until a neighbor has the same log, or 0.7 s. Behind a backlog the node fetches its open records again, since a
record is sent behind its resolution. A node that no neighbor answers cannot tell a resolved emergency from an open one, and reports it.
A first version counted the 0.7 s from the load. It passed in virtual time, but on node processes it ended before the sockets were open.
The second woke no subscription when the wait ended, which `ChaosTest` found.

[stores-1](stores-1-resolved-behind-open-orders.md) and [stores-2](stores-2-resolved-two-starts.md) replaced that fetch and the early end of the wait.

**Cost:** Up to 0.7 s for the first events of a boot whose log has open records.

**Tests:** `RestoredEmergencyTest`, with an expected failure for the node that no neighbor answers.
