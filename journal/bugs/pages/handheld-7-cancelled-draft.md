# A cancelled draft came back

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** Each later outage showed "Cancelling" again.
- **Cause:** It was hidden only while the log was current.
- **Fix:** The draft stores that a current node lacked it. It is still cancelled if a peer returns a copy.
- **Test:** `OwnEmergencyTest.shouldNotShowACancelledDraftAgainInTheNextOutage`.
