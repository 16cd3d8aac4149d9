# An export reports missing speech although it has every frame

- **Found by:** The independent test of the operator's tools on real processes (model-run).
- **Symptom:** Command spoke on an emergency channel, on a zone, and on the channel again. The export had every frame, and the row
  "no voice: 200 frames are missing".
- **Cause:** The wall numbers its frames across talkgroups. An export skips an unnamed device's clips without emergency speech,
  and then took the jump in clip IDs for clips that it lacked.
- **Fix:** A skipped clip that was uploaded whole keeps its neighbors consecutive. A damaged or absent one still does not.
- **Not chosen:** Adding the skipped clips without their frames would give rows for the times and damage of unrelated devices.
- **Cost:** None.
- **Test:** `ExportCompletenessTest.respondersSpeechOnAnotherTalkgroupIsNoGapInTheEmergency`.
