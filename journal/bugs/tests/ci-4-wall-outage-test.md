# A wall test read its probe too early

- **Found by:** A full run of `.ci/run` on an idle machine.
- **Symptom:** `WallFaultTest.shouldQualifyWaitsAndSilencesAfterItsOwnOutage` found no first text in the roll call.
- **Cause** (from the code): The probe records the text once the header says "Connected". The test waited for "out of contact for", which also shows before that, while the header says that the wall is not up to date.
- **Fix:** The test waits for the probe, and only then for "out of contact for". That text must therefore come back after the connection.
- **Cost:** None.
