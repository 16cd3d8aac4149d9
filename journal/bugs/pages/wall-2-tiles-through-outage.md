# An outage reset the tiles

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** After a restart of the node, opened feeds were gone and a closed one was back.
- **Cause.** An empty feed list counted as cameras that were off.
- **Fix.** Choices do not expire while the screen is not up to date, and a camera that returns after such a time has not restarted.
- **Test.** `WallFaultTest.shouldKeepOpenedAndClosedFeedsThroughAnOutage`, `tile-selection.test.js`.
