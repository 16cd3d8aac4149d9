# A screen left its LAN because its radio had the same subnet

- **Found by:** The independent test of the LAN repeater and relay fixes on node processes (model-run), case `shared-subnet`.
- **Symptom:** No alert or speech crossed the LAN of a screen whose radio interface also had an address in the LAN's subnet, and whose LAN interface had a second address.
- **Cause:** The fix for [link-local addresses](../node/relays-3-link-local-subnet.md) dropped every shared subnet from both interfaces, also the mesh's own.
- **Fix:** An interface always keeps its oldest subnet. It drops a further one only if that is the other interface's oldest, or link-local on both.
- **Cost:** A subnet that is the oldest on both interfaces, or on neither, is bound by both, so LAN peers can look like radio neighbors there.
- **Test:** `NetworkVariantsTest.screenKeepsItsLanSubnetAlthoughItsRadioAlsoHasIt`.
