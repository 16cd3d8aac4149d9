# Frames twice after a restart with another clock

- **Found by:** The independent test of recordings and exports (model-run), case `restart-clock-duplicates`.
- **Symptom:** 222 of 573 frames were exported twice.
- **Cause:** The downtime came from the wall clock, and one offset matched live frames of both runs.
- **Fix:** Devices' monotonic clocks measure the downtime, and live copies are matched with one offset for each run.
- **Cost:** Such a recording is indexed twice.
- **Test:** `EvidenceDatingTest.clockChangeAcrossARestartRepeatsNoFrame`.
