# An export on a full recorder claimed to be complete

- **Found by:** The independent test of recordings and exports (model-run), case `full-recorder-export`.
- **Symptom:** 277 of 336 frames were absent with "Gaps: 0. Pending: 0".
- **Cause:** The recorder confirmed the export's query after a failed sync, and can declare a loss only once it writes again.
- **Fix:** A query is confirmed only by a successful sync. Without that, the export marks the recording's end as a gap and each named device as pending, and the report lists the gap.
- **Cost:** Such an export or report waits 6 s.
- **Test:** `IncidentCommandTest.fullRecorderMarksWhatItCannotStore`.
