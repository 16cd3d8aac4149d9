# An emergency from before a sign-in suppressed the holder's

- **Found by:** The independent test of clients and connectors (model-run).
- **Symptom:** A later holder saw it as theirs, and their hold raised nothing.
- **Cause:** A record without a staff ID belongs to every holder of its device.
- **Fix:** A hold repeats only an emergency with the holder's staff ID. The other row says "before sign-in", and can still be cancelled, since the same person may have raised it.
- **Test:** `OwnEmergencyTest.shouldRaiseAHoldersOwnEmergencyBesideOneFromBeforeTheSignIn`.
