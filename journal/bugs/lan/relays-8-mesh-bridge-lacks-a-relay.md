# A bridge with a mesh path ended the search for another relay (relays-8)

- **Found by** the independent test of the core on node processes (model-run), cases `lan_down`, `lan_down_two` and `screen_off`.
- **Symptom.** The LAN's switch failed. A guard that reached only the second relay exchanged no alert, although a neighbor of the bridge reached that relay.
- **Cause.** `MissingRelaySearch` ran only while no bridge was known, whichever relays that bridge reached.
- **Fix, cost and attempts.** See [relays-7](relays-7-member-reaches-another-relay.md). An additional bridge resigns 2 s after the main one stops naming its relay, so none remains after the LAN's repair.
- **Test.** The last three cases of `UnreachedRelayTest.shouldDeliverAlertsThroughTheMemberThatReachesTheRelay`.
