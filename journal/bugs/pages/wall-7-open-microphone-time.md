# An all-call used up the open microphone

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** Nobody heard a guard who raised an emergency during a 12 s all-call.
- **Cause:** The 10 s counted without the floor.
- **Fix:** They count only while speech is sent. The microphone can therefore stay open longer, with its indicator and Stop.
- **Test:** `SpeechDestinationTest.shouldCountTheOpenMicrophonesTimeOnlyWithTheFloor`.
