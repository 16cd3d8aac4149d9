# Open: a relay off the LAN that only an isolated bridge joins to command

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `island-between-relays`.
- **Symptom:** A guard that reached only that relay lost all speech and its roll call. Alerts and pings crossed.
- **Cause:** A bridge returns no flood or link state from one relay to another, unless both have screens.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `PartialRelayReachTest.shouldJoinARelayOffTheLanThroughAnIsolatedGuard`, expected to fail.
