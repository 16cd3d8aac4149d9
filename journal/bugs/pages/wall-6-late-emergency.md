# A late emergency looked new

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** After a 48 s outage, the wall gave the time of receipt with no note.
- **Cause.** Differences under 60 s were hidden.
- **Fix.** Commit 1255d5ed had added "since receipt" to the banner. Rows state a delay over 5 s too. Escalation counts from receipt, because a delay and a slow clock look the same.
- **Test.** `WallFaultTest.shouldQualifyWaitsAndSilencesAfterItsOwnOutage`.
