# An export reports missing speech in a private call although it has every frame

- **Found by:** The independent test of the export fixes on real processes (model-run), case `private_gap.py`.
- **Symptom:** A speaker used a private call, a zone, and the call again. The export had all 900 frames, and the row
  "no voice: 200 frames are missing".
- **Cause:** The pages number their frames across talkgroups. No clip lists private speech, so the fix of report-2 did not apply, and
  every skipped number counted as lost.
- **Fix:** The device's frames on other talkgroups are subtracted, if all numbers in between increase. Another client's counter thus hides no loss.
- **Cost:** None. Speech that the recorder never gets, such as a call with a third device between the two parts, still counts as missing:
  the recording cannot tell it from a loss.
- **Tests:** `ExportCompletenessTest.speechOnAnotherTalkgroupIsNoGapInAPrivateCall`, and the control `framesOfAnotherCounterDoNotHideAGapInAPrivateCall`.
