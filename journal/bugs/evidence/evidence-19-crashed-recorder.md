# A crashed recorder's export claimed to be complete

- **Found by:** The independent test of recordings and exports (model-run), case `crashed-recorder-export`.
- **Symptom:** 178 of 222 frames were absent without a row.
- **Cause:** The query timed out silently.
- **Fix:** As in [evidence-1](evidence-1-full-recorder.md).
- **Cost:** An export of a copied or read-only recording also has these rows if its period may outlast the recording.
- **Test:** `ExportCompletenessTest.recorderThatCannotBeAskedLeavesAGapAndAPendingRow`.
