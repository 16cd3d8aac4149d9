# An old draft was sent in the next holder's name (also connect-3)

- **Found by:** A model-run check of the pages: see [truthful-pages.md](../../design/truthful-pages.md).
- **Symptom:** If the node failed before the page noticed, the next page sent the emergency unasked, even hours later.
- **Cause:** A draft that had been written to an open socket had no author, and never expired.
- **Fix:** Every alert records its author, and both rules apply whether or not it was transmitted.
- **Test:** `OwnEmergencyTest.shouldNotSendInTheNextHoldersNameAfterAnUnnoticedFailure`.
