# Returned link state filled a choked cell

- **Found by:** The independent test of the LAN repeater and relay fixes on node processes (model-run), case `choked-cell`.
- **Symptom:** With a relay off the LAN, 12 idle isolated guards sent 17 kbps each instead of 9. On a shared 115 kbps cell, alerts reached the screen in 1.0 to 4.6 s instead of 0.1 s, and the last guard after 5.7 s. With two posts on 140 kbps they took 1.0 to 4.0 s instead of 0.2 s.
- **Cause:** Since [bridges join two LANs](relays-5-relay-behind-an-isolated-bridge.md), every isolated bridge returned all link state to both relays, even if nobody used the relay off the LAN.
- **Fix:** Bridges return traffic to a relay without a screen only while a bridge or a LAN neighbor depends on it. Each relay chooses one isolated bridge to return link state.
- **Cost:** Flag bits; no message grows. If a chosen bridge fails, its link state pauses for 2 s. A guard that starts to depend on such a relay gets its routes only then.
- **Test:** `PartialRelayReachTest.shouldReturnTrafficToARelayOffTheLanOnlyWhileAGuardDependsOnIt` and `shouldReturnLinkStateBetweenTwoPostsThroughOneGuardForEachRelay`.
