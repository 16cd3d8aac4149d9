# A feed died when its path to command got longer

- **Found by:** The independent check of a recorded load (model-run), case `anypath-move`.
- **Symptom:** No frame for 32 s.
- **Cause:** Each burst lowered all pending parts to its least cost, and a live feed always has one, so the next hop never saw progress.
- **Fix:** A cost carries its age. Parts with an outdated one go in bursts of their own.
- **Other attempts:** Raising a pending part's cost was rejected, since two nodes could then release it to each other. A test of a whole chain with two keyframes a second passed without the fix, and was replaced.
- **Cost:** Video still stops for about 2 s.
- **Test:** `AnypathForwarderTest.laterPartsStateARisenCostAlthoughSomePartIsAlwaysPending`.
