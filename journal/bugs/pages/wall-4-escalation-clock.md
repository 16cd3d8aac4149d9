# A clock step stopped escalation

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** After a step back of 120 s, the banner stayed at 0 s.
- **Cause.** The age came from the wall clock alone.
- **Fix.** `SyncState.getAgeMs` takes the greater of the wall clock's and the monotonic age. A forward step still overstates the wait, and a reload after a step back can delay escalation by 15 s. The first version returned a fraction, so the node refused a dispatch order's `age_ms`; `PeopleAndCallsTest` caught it.
- **Test.** `WallFaultTest.shouldEscalateAfterTheScreensClockStepsBack`.
