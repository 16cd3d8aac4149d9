# A daemon run ended with "a daemon exited or could not start"

- **Found by:** A CI run at a high load average, in two cases of `DaemonBridgeTest`.
- **Symptom:** The station script exited before it started the daemon. That run's log was not kept.
- **Cause:** Probes start while the script runs. One that is sent between the address and the static neighbors leaves an incomplete ARP entry, and `ip neighbor add` then fails with `File exists`. A delay of 0.5 s before that line failed the same two cases.
- **Fix:** The script uses `ip neighbor replace`. All cases pass with the delay.
- **Test:** `DaemonBridgeTest.staticNeighborsReplaceAnIncompleteEntry`.
