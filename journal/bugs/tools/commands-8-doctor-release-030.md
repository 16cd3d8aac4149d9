# `doctor` fails a recorder that still runs release 0.3.0

- **Found by:** A lead of the independent test of the export fixes on real processes (model-run), case `old_recording.py 030`.
- **Symptom:** `doctor` said that a recording node ran without `record = true`.
- **Cause:** The first guess, 0.3.0's data, was wrong: the same directory passes once the node is upgraded. The status of a running 0.3.0 node has no `recorder`
  field, and the fix of report-3 took an absent field for null.
- **Fix:** Without the field, `doctor` warns that the release does not report whether it records.
- **Cost:** None.
- **Test:** `DoctorCommandTest.warnsAboutARecorderOfRelease030WhoseStatusHasNoState`.
