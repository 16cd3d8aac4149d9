# An abandoned handheld was dispatched

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** A handheld left for a spare displaced its former holder among the nearest three.
- **Cause.** An open page counted as a guard.
- **Fix.** A device whose last sign-in was released is omitted until the next sign-in. The roll call can still address it.
- **Test.** `WallDispatchTest.shouldRankByPostAndOmitAnAbandonedHandheld`.
