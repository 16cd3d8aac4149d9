# Archived clips were reported as lost

- **Found by:** The independent test of recordings and exports (model-run), case `archived-segment-false-loss`.
- **Symptom:** A later incident had a false gap of 20 s.
- **Cause:** Each boot's clips were counted from index 0.
- **Fix:** Without the first segments, counting starts at the first report, unless the device says that it dropped clips. A period that starts before the remaining segments gets its own gap.
- **Cost:** None.
- **Test:** `ExportCompletenessTest.clipsOfAnArchivedSegmentAreNotLost`.
