# A device that is behind on the roster misses a new device's emergency

- **Found by:** The final independent test of the core (model-run), case `roster_backlog`.
- **Symptom:** A handheld that was off during four staff lists showed the emergency of a newly enrolled handheld after 14 s, on an idle radio.
- **Cause:** The sender's key is in the last venue update. Updates are fetched in order at a limited rate, and records of an unknown signer are dropped.
- **Test:** `EarlyEnrollmentTest`, an expected failure.
