# A second address took a node off the mesh (also outside-3)

- **Found by:** The independent test of the network (model-run), case `second-address`.
- **Symptom:** No neighbors, with the interface reported up.
- **Cause:** The node took the address that Java lists first, which is the newest.
- **Fix:** `MultiSubnetLink` listens on every subnet, and broadcasts where it hears devices.
- **Other attempts:** Taking the oldest address was rejected: it fails when the mesh's address is added second.
- **Cost:** One more broadcast a second for each further subnet.
- **Test:** `NetworkVariantsTest.nodesFindTheirCommonSubnetAndRebindWithoutAnOutage`, `SubnetSelectorTest`.
