# One further address took an interface down

- **Found by:** The independent test of the core on node processes (model-run), case `odd-address`.
- **Symptom:** After a /31 or point-to-point address was added to a screen's LAN interface, it exchanged no alerts.
- **Cause:** `MultiSubnetLink` closed every subnet if one had no broadcast address to bind.
- **Fix:** It logs and ignores that subnet, unless it is the only one.
- **Cost:** An ignored subnet is tried again only when the interface's addresses change.
- **Test:** `NetworkVariantsTest.screenIgnoresAnAddressWithoutBroadcast`.
