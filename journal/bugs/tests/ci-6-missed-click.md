# A browser test's click missed a row that moved

- **Found by:** A CI run, in `ConsoleAcceptanceTest.shouldTakeAnEmergencyToResolutionWhileNodesAreKilled`.
- **Symptom:** After a restart of the screen's node, a click on the emergency's row did not select it, and the test waited for the Acknowledge button until its timeout.
- **Cause:** The test was wrong. For about a second after a reconnection, notices appear and disappear above the list and move its rows by up to 47 px. The driver locates an element and then clicks that point. `Browser` repeated a click that the page had refused, but took a click that landed on another element for accepted. With clicks in a loop, one landed on the search field in 1 of 20 restarts.
- **Fix:** `Browser.click` and `Browser.press` repeat their input until the intended element has received and accepted it. No assertion or timeout changed.
- **Other attempts:** 55 restarts with one click each did not show the failure. Capturing the pointer in the page would not help a press that misses, and would take away cancelling a click by dragging off the button.
- **Test:** `PointerInputTest.shouldSelectARowThatMovesDuringAClick` moves the row before the press and before the release. Both cases fail without the fix.
- **Independent review (model-run):** The page loses no input that reached its control, and refuses input on a control that has just moved under the pointer. The repetition would hide a list that replaces its rows at each render, so `PointerInputTest.shouldKeepARowsControlsWhenTheListChanges` checks that.
