# An undelivered end looked done

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** With both screens cut off from the guards, an ended order disappeared.
- **Cause.** Sync with the other screen counted as delivery.
- **Fix.** Commit 1255d5ed had already made delivery need a sign of a guard. The new test adds resolutions and new orders, and passed before any further change.
- **Test.** `WallFaultTest.shouldMarkRecordsThatOnlyTheOtherScreenHas`.
