# Command was reported unreachable behind an isolated bridge or a second relay

- **Found by:** The independent test of the LAN repeater and relay fixes on node processes (model-run), cases `status-isolated-bridge` and `status-second-relay`.
- **Symptom:** `command_reachable` was false on a guard whose speech and alerts all reached the screen.
- **Cause:** The [status behind a bridge](records-3-command-reachable-through-a-bridge.md) counted only the selected relay, and only a bridge with a mesh path.
- **Fix:** It counts each relay that the guard bridges to, and a bridge that joins that relay to one with a screen.
- **Cost:** Flag bits. The status stays true for up to 4 s after that path fails.
- **Test:** `PartialRelayReachTest.shouldReportCommandReachableWhileAnIsolatedGuardJoinsTheRelays` and `shouldReportCommandReachableThroughEitherRelayOffTheLan`.
