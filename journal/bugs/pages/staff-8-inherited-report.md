# The next holder inherited a report form

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** A cancelled text and photo could be sent in the next name.
- **Cause:** Only a submission reset the form.
- **Fix:** Closing it resets it, and its author's sign-out closes it.
- **Test:** `PageContinuityTest.shouldEmptyTheReportFormOnCancelAndOnAHandover`.
