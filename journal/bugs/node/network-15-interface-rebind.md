# An MTU change took an interface down for 1 s

- **Found by:** The independent test of the network (model-run), case `interface-rebind`.
- **Symptom:** "Address already in use".
- **Cause:** A closed channel keeps its port until the next pass of the selector.
- **Fix:** The node binds again after that pass, and not at all for an MTU change.
- **Cost:** None.
- **Test:** `NetworkVariantsTest.nodesFindTheirCommonSubnetAndRebindWithoutAnOutage`.
