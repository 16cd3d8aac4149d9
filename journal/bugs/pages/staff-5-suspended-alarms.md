# A suspended handheld kept alarming (also handheld-2)

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** An unseen order sounded every 15 s behind the lock screen. The camera already stopped.
- **Cause:** The lock only hid the items.
- **Fix:** A suspension mutes every alarm. What is open sounds again on reinstatement.
- **Test:** `PageContinuityTest.shouldMuteASuspendedHandheldUntilItIsReinstated`.
