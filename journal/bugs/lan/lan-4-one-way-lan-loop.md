# A relay that only sent on the LAN caused a routing loop

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `survey`.
- **Symptom:** One or both screens lost a guard's speech or video for 7 to 30 s, although a bridge carried it.
- **Cause:** A neighbor's LAN link cost 1 even if the neighbor reported it as one-way, so two screens routed through each other. A screen that had received a voice join over that loop then avoided its only next hop for good.
- **Fix:** Such a link has the highest cost, as on the radio. A join without any route forgets the hops to avoid.
- **Other attempts:** The cost alone repaired the routes, but 5 of 12 runs still had no speech.
- **Cost:** None known.
- **Test:** `SplitCommandMediaTest.shouldNotRouteThroughARelayThatOnlySendsOnItsLan`.
