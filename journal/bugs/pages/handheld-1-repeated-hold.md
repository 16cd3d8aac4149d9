# A second emergency hold was lost

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** A cut-off guard held EMERGENCY again after command had resolved the first. The row said "Delivered to command", and nothing sounded.
- **Cause:** The hold was dropped unless the local log, however stale, had an acknowledgement.
- **Fix:** `RepeatedHold` stores the alert. It is sent if the page is out of date within 15 s after a delivered emergency, if an answer arrives that may precede the hold, or after a reload. Checking staleness only at the hold misses the first 5 s of a cut, and always sending gives the wall a row for each anxious hold. The cost is a second row on the wall when the first was in fact unanswered; the handheld shows and cancels them as one.
- **Test:** `OwnEmergencyTest.shouldDeliverAHoldThatFollowsAnUnseenResolution`.
