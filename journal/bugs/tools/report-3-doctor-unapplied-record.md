# `doctor` passes a screen that has `record = true` and does not record

- **Found by:** The independent test of the operator's tools on real processes (model-run).
- **Symptom:** After `record = true` was added to a running screen's file, every row was `ok`, and nothing was recorded.
- **Cause:** `doctor` checked the running recorder's state only if there was one.
- **Fix:** It fails a running node that has no recorder although its file sets one, and says to restart it.
- **Cost:** None. Other edits of the file that await a restart are still not detected.
- **Test:** `DoctorCommandTest.failsARecorderUntilItsNodeRestartsWithTheSetting`.
