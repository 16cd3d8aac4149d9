# An export drops undated frames after a sign-in without a row

- **Found by:** The independent test of the export fixes on real processes (model-run), case `undated.py running`.
- **Symptom:** The author signed in on a spare whose camera was on, out of reach. It restarted with its clock 50 s behind. The export
  lacked the 6 frames until the next keyframe, and had no `omitted` row.
- **Cause:** A frame was selected by the period in which it may lie, but a row only by its estimated time. The fixes of report-4 and
  report-5 together exposed that. `gap` rows within undated or delayed footage were lost in the same way.
- **Fix:** A row that lies within one boot's clips is selected by the same rule as that boot's frames.
- **Cost:** An export can have rows outside its period, beside the undated frames that they describe.
- **Tests:** `EvidenceAttributionTest.undatedVideoFromAHandoverToItsKeyframeHasAnOmittedRow` and
  `ExportCompletenessTest.gapInUndatedVideoIsSelectedWithItsFrames`.
