# An island kept a bridge that could not reach command (island-2)

- **Found by** the independent test of the core on node processes (model-run).
- **Symptom.** The bridge's only relay lost its LAN. Another member reached a working relay, but no alert crossed in 120 s.
- **Cause.** The election compared only the paths' grades. The bridge announced a fast path, so nobody else probed.
- **Fix.** An isolated bridge announces that its relay has no way to a screen. It then ranks behind every working path that has one, and the members probe at the standby rate.
- **Rejected.** Announcing the path as poor would tie it with a poor path to command, and lose the order among such bridges. A search would probe up to five times as often,
  for as long as command is down.
- **Cost.** One flag in the announcement. While no relay of a bridge has a screen, each member of its island probes every 1 to 3 s. A venue with one relay address does not.
- **Test.** `IslandWithoutLanTest.shouldReplaceABridgeThatCannotReachCommand`, which requires the 5 s deadline from the moment of the fault.
- **Second cause,** found by the independent test of this fix. A member kept a nearer relay without a screen, although its other relay had a mesh bridge, and so counted as cut off too.
  The choice of relay now ranks such a path second. `shouldPreferASlowerRelayThatHasAMeshBridge` tests it.
