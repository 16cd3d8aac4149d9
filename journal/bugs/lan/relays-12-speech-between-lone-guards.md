# Speech did not cross between the lone guards of two relays (relays-12)

- **Found by** the independent test of [relays-10](relays-10-sites-behind-a-relay.md)'s fix on node processes (model-run).
- **Symptom.** A relay leaves the LAN. A guard who reaches only that relay hears nothing of a guard who talks through the other relay, and the talker is not refused.
- **Cause.** A bridge passes a flood from one relay to another only while it joins two LANs. One with a mesh path never counted as such, although it was the relay's only source of floods.
- **Fix.** It counts if it reaches a relay with a screen, and a relay without one on which guards depend.
- **Cost.** That bridge's load on the cell doubles. As for every split, it starts after 5 s, so on node processes the first 6 s of speech after the fault are still lost.
- **Rejected.** Dropping the condition on the first relay also passes the test, but would double the load whenever the screens alone leave the LAN.
- **Test.** `PartialRelayReachTest.shouldCarrySpeechBetweenTheLoneGuardsOfTwoRelays`.

## Open: relays-13

An independent test of the fix on node processes (model-run) found two gaps, which the earlier build has too. Neither has had an attempt beyond the rejected one above.

- If the bridge reaches only the relay off the LAN, or the whole LAN is down, the speech still does not cross. `shouldCarrySpeechThroughAMeshBridgeThatReachesOnlyTheRelayOffTheLan` is the expected failure.
- Each outage of 0.6 s of the bridge's cell restarts the 5 s, and costs 6 to 8 s of speech.
