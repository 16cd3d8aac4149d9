# Speech was cut after the open microphone

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** A held talk button lost about 0.3 s at second 10.
- **Cause:** Each change of request reopened the floor and the microphone.
- **Fix:** A request with the same talkgroup, priority and listener takes both over.
- **Test:** `SpeechDestinationTest.shouldKeepTheMicrophoneWhenTheTalkButtonTakesOver`.
