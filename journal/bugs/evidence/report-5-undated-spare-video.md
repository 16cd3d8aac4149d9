# An incident silently lacks its author's undated video from a spare

- **Found by:** The independent test of the operator's tools on real processes (model-run).
- **Symptom:** The author filmed on a spare out of reach. Its battery died, and it restarted with its clock 50 s behind. The export had
  0 of 89 uploaded frames, and said "Gaps: 0. Pending: 0".
- **Cause:** An incident follows its author to the devices that they held in its period. A clip's holder counted only at the clip's
  estimated time, also if only the device's wall clock gave that.
- **Fix:** The holder of an undated clip counts for the whole period in which the clip may lie, as its frames do.
- **Cost:** An incident can have more of its author's footage, under an `inexact_time` row.
- **Test:** `EvidenceAttributionTest.incidentHasItsAuthorsUndatedVideoFromAnotherDevice`.
