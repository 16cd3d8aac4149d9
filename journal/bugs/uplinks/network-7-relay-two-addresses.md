# One relay under two addresses caused a probe storm

- **Found by:** The independent test of the network (model-run), case `relay-two-addresses`.
- **Symptom:** 12,000 probes a second from one guard.
- **Cause:** Two paths held one neighbor, and each undid the bridge flag of the other with a probe.
- **Fix:** The neighbor belongs to the path at whose address it was last heard. The other is probed only after a failure.
- **Cost:** None.
- **Test:** `SplitLanTest.shouldUseOneAddressOfARelayAndFailOverToItsOther`.
