# An acknowledged emergency sounded during a reload

- **Found by:** Recorded in [console-redesign.md](../../design/console-redesign.md).
- **Symptom:** The wall alarmed once.
- **Cause:** The emergency arrives ahead of the backlog that has its acknowledgement.
- **Fix:** The browser stores the acknowledgements of open emergencies. One that it has never received still arrives late; waiting for the backlog would delay real alarms. The report's other half, a locked phone that suspends the page, is in [row-54-frozen-page.md](row-54-frozen-page.md).
- **Test:** `PageContinuityTest.shouldNotSoundAnAcknowledgedEmergencyDuringAReload`.
