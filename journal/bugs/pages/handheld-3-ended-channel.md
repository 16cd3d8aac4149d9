# "Speak now" on a resolved emergency

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** A held button kept sending after every listener had dropped the channel.
- **Cause:** The request never checked that the emergency was open.
- **Fix:** It is refused with the reason, and the open microphone closes too.
- **Test:** `SpeechDestinationTest.shouldStopSpeechOnTheChannelOfAResolvedEmergency`.
