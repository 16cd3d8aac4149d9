# A footage test's partition could end before its kill

- **Found by:** An independent review of the tests (model-run), which delayed the kill.
- **Symptom:** With a delay of 2 or 3 s, `FootageUploadTest` got an export with a gap in 6 of 6 runs.
- **Cause:** The test was wrong. Its partition ended by the clock, 1 s after the planned kill. With a later kill, the recorder got live frames that follow the last synced one.
- **Fix:** The guard moves out of range, and returns 1 s after the test has killed it and made the early export. No assertion or timeout changed.
- **Test:** It passes with and without those delays.
- **Limit:** The test needs CPU time. Once, with about ten test classes on 12 cores, the upload exceeded the wait of 60 s. That run's files were not kept. In 24 further runs the wait took 12 to 35 s, the longest with four runs on two cores.
