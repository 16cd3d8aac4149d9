# Command was reported unreachable while it received everything

**Found by:** independent test of the core by its record of requests (model-run).

**Symptom:** With its only relay off the LAN, a guard without a radio path had `command_reachable` false, so its page said "Nearby guards only".
Its alerts were delivered, and all its speech and video reached the screen through another guard's bridge (`relay-off-lan`).

**Cause:** The status read only the command gradient, which has no path through a relay that hears no screen.

**Fix:** A bridge's probes say whether it has a mesh path, the relay repeats that in its replies, and an island's bridge in its announcements.
A route to a screen was rejected as evidence, because a distant change can take 60 s to withdraw it.

**Cost:** Three flag bits; no message grows. The status stays true for up to 3.5 s after that path fails.

**Test:** `SplitLanTest.shouldReportCommandReachableWhileABridgeJoinsARelayToAScreen`.
