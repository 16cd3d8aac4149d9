# Open orders hid a resolution from a starting node

**Found by:** independent test of the node's storage (model-run), on node processes (`resolved-behind-open-orders`).

**Symptom:** With 90 open orders and a backlog of 4,000 records, a start beside an informed screen reported a resolved emergency as urgent.

**Cause:** The fix of [disk-4](disk-4-resolved-while-off.md) fetched only the oldest 80 open records, and the unresolved ones filled the reply. That fetch also used the round number of the repair's first one.

**Fix:** A resolution query lists all open records, newest first, and the neighbor sends only the resolutions.

**Cost:** One message type. A boot that lacks records sends 11 bytes or more for each open record, up to three times.

**Test:** `RestoredEmergencyTest.omitsAResolvedEmergencyAmongManyOpenOrders`.
