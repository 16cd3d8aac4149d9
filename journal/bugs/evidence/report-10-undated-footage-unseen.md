# The event report says "no camera seen" although it has undated footage

- **Found by:** The independent test of the export fixes on real processes (model-run), case `undated.py`, modes `spare` and `sender`.
- **Symptom:** The author filmed out of reach, and the device restarted with its clock 50 s behind. The export had every frame, and
  the report said "no camera seen".
- **Cause:** The report used an undated clip's estimated time, both for the clip and for its holder's period. The fix of report-5 changed only the export.
- **Fix:** An undated clip counts for the whole period in which it may lie, on every device that the author may have held.
- **Cost:** Undated footage that may belong to an emergency counts as its footage, even if it was captured outside it.
- **Tests:** `EvidenceAttributionTest.emergencyHasTheUndatedFootageOfItsSender`, `emergencyHasTheUndatedFootageOfItsAuthorsSpareAfterAHandover`,
  and the control `emergencyHasNoUndatedFootageFromAfterALaterBacklog`.
