# The wall missed a camera's restart (wall-11)

- **Found by** CI. `EmergencyItemsTest.shouldOpenAFeedForASecondEmergencyAndForACameraThatReturns` failed on some runs, with a live camera and no tile.
- **Symptom.** An operator closed an emergency's feed. Its camera went off and returned, and the feed stayed closed.
- **Wrong guess.** The first failure was on a loaded machine, and was put down to a stalled page. The test was right.
- **Cause.** The page inferred a restart from a source's absence in one `get_feeds` poll. Since [wall-2](wall-2-tiles-through-outage.md), it ignored an absence while the
  screen was not up to date, as in a venue's first seconds, before any guard has reported. A restart between two polls was invisible too.
- **Fix.** `get_feeds` gives each feed's `stream_id`, which changes with each start of the camera. A closed feed reopens when that ID differs from the one that was closed.
- **Cost.** One field in `get_feeds`. A camera whose stream is renewed at the end of its chunk sequence reopens a closed feed once.
- **Test.** `WallFaultTest.shouldReopenAClosedFeedWhoseCameraRestartsDuringAnOutage`, and three cases in `tile-selection.test.js`. All fail without the fix.
