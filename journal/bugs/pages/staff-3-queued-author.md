# A queued alert lost its author

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** An emergency queued before its guard moved to a spare bore the device's name.
- **Cause:** The node signed for its holder at submission.
- **Fix:** The page sends `author_staff_id`. The node honours it only for the device's last sign-in, so a client cannot name anybody else, and never refuses an alert for it. A name in the text alone had left dispatch and the spare wrong.
- **Test:** `OwnEmergencyTest.shouldNameTheAuthorOfAQueuedEmergencyWhoHasLeftTheDevice`.
