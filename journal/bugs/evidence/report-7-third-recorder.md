# A third recorder's export and report are silently incomplete

- **Found by:** The independent test of the operator's tools on real processes (model-run).
- **Symptom:** With three recorders, the third's export had 0 of the 74 frames that a guard filmed out of reach, and said "Gaps: 0. Pending: 0".
- **Cause:** Devices upload and report only to the two working recorders with the lowest IDs. The third did not store that it was none of them.
- **Fix:** Its heartbeats say so. Exports and reports have a gap from the recording's start to the last such heartbeat, since footage
  can be uploaded at any time after its capture. The gap names the recorders to use.
- **Not chosen:** A `loss` record would end the open outages and hide others from the report, although roll call still works.
- **Cost:** A heartbeat's unused `number` has a meaning; older recordings have 0 there and get no such gap. The gap appears even if nothing is missing.
- **Test:** `ThirdRecorderTest`.
