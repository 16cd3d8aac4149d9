# A stalled camera left no gap

- **Found by:** The independent test of recordings and exports (model-run), case `camera-stall-gap`.
- **Symptom:** A file had a 6 s hole, with no gap and no freeze.
- **Cause:** Consecutive clips counted as complete, and `not_publishing` as the camera's stop.
- **Fix:** A hole is a gap, and a freeze, unless a clip shows that the camera started again.
- **Cost:** None.
- **Test:** `ExportCompletenessTest.stalledCameraIsAGapAndAFreeze`.
