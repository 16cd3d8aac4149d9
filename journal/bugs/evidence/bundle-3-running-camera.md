# bundle-3: A handover with the camera on had no row, or a wrong one

- **Found by:** The independent check of the fixes to the authority and to exports (model-run), case `running-camera-swap`, and `running-camera-return`.
- **Symptom:** The next holder's video was left out silently. In the other order, a row called the author's video omitted, and another holder's video between two of the author's was exported. The fix of export-4 caused this.
- **Cause:** The row followed only the first frame since the camera started, and the selection was one range.
- **Fix:** Each holder's frames have their own row, and each run of selected frames is written from its keyframe.
- **Cost:** None.
- **Test:** `EvidenceAttributionTest.incidentOmitsEachOtherHoldersPartOfARunningCamera`.
