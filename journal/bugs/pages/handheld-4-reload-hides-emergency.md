# A reload without the node hid an emergency

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** Its row, its cancel control and a pending cancellation vanished.
- **Cause:** The rows came from the in-memory log.
- **Fix:** `EmergencyCache` stores them until the node has reported its log.
- **Test:** `OwnEmergencyTest.shouldShowAnEmergencyAndItsCancellationAfterReloadsWithoutTheNode`.
