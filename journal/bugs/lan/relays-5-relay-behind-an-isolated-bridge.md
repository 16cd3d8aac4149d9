# No speech crossed an isolated bridge from a relay off the LAN

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `island-between-relays`.
- **Symptom:** A guard that reached only that relay lost all speech and its roll call. Alerts and pings crossed.
- **Cause:** A bridge returned no link state from one relay to another, and floods only if both had screens.
- **Fix:** It returns both once a relay has had neither a screen nor a bridge with a mesh path for 5 s. Link state also crosses between two sites after that time.
- **Cost:** An outage of about 5 s remains. During such a fault, each isolated bridge sends floods and link state back up. Not measured on a choked cell.
- **Test:** `PartialRelayReachTest.shouldJoinARelayOffTheLanThroughAnIsolatedGuard`.
