# A restarted screen of a split command heard nothing for seconds

- **Found by:** The independent test of the network (model-run), case `split-screen-restart`.
- **Symptom:** The first speech came after 3 to 5 s.
- **Cause:** The other site kept its announcement interval of 8 s.
- **Fix:** An announcement says whether its origin knows of the split, and the other site answers at once if not.
- **Cost:** A few more floods after a restart.
- **Test:** `SplitCommandMediaTest.shouldServeARestartedScreenOfASplitCommand`.
