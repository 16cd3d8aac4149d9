# A step of the recorder's clock cut an incident

- **Found by:** The independent test of recordings and exports (model-run), case `recorder-step-back`.
- **Symptom:** The first 150 of 295 frames were absent, and the report gave 120 s for 0.04 s.
- **Cause:** Alerts, outages and periods were compared in wall time.
- **Fix:** Everything is computed in recording time. Only options and output are converted.
- **Cost:** A period around a step can select more than it names.
- **Test:** `EvidenceDatingTest.recordersClockStepChangesNoSelectionOrDuration`.
