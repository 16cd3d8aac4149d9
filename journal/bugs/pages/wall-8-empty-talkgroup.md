# "Speak now" on a talkgroup without guards

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** A new press already warned, but a held one did not when the last guard moved.
- **Cause:** The members were listed at the press.
- **Fix:** They are listed at each check.
- **Test:** `SpeechDestinationTest.shouldWarnTheWallWhenTheLastGuardLeavesTheTalkgroup`.
