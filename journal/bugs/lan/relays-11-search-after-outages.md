# After outages of its cell, a bridge delays the search for another relay (relays-11, open)

- **Found by** the independent test of [additional bridges](relays-7-member-reaches-another-relay.md) on node processes (model-run).
- **Symptom.** The bridge's cell drops five times for 1.5 s, and then the LAN splits. Alerts take 15 s to reach the far screen through another member, against 3 s without the outages. Before relays-7 was fixed they never arrived.
- **Cause.** `AdditionalBridges` takes a path's hold-down for a queue, and searches slowly so as not to load a choked cell. The hold-down also follows an outage.
- **No attempt.** A choked cell also loses probes, so a rule that tells the two apart needs the sweeps of choked crowds.
- **Test.** `UnreachedRelayTest.shouldSearchAtOnceAfterOutagesOfAnIdleCell` is the expected failure, with its control.
