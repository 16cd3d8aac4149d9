# "Busy: wait" on a free floor

- **Found by:** The independent test of clients and connectors (model-run).
- **Symptom:** After a 4 s outage of the phone's link, a held button sent nothing.
- **Cause:** The page's lost socket still held the button, and the refused request was not repeated.
- **Fix:** It is repeated every 0.5 s.
- **Test:** `SpeechDestinationTest.shouldTakeTheFloorOnceAnotherSocketOfTheDeviceHasClosed`.
