# Media reached only one half of a LAN with a relay on each

- **Found by:** The independent test of the core on node processes (model-run), case `two-sites-media`.
- **Symptom:** Of a guard with only an uplink, one screen or both got under half of the speech and video.
- **Cause:** No guard returned a relayed flood to a relay, so site announcements and floor claims did not cross, and both sites relied on push.
- **Fix:** A bridge whose relays name [different sites](ledger-2-third-relay.md) returns such floods. Alerts cross by repair, as before.
- **Cost:** During such a split, each bridge sends each flood but alerts back to its relays. Not measured on a choked cell.
- **Test:** `SplitCommandMediaTest.shouldServeTwoPostsThatOnlyTheSourcesUplinksJoin`.
