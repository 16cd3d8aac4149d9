# Open emergencies sank in the list after a reload

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** The newest emergency was the last row.
- **Cause:** Urgent records arrive before the backlog, and the list used the order of arrival.
- **Fix:** They stay the newest entries until the backlog reaches them.
- **Test:** `PageContinuityTest.shouldListAnOpenEmergencyInLogOrderAfterAReload`.
