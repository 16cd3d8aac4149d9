# A device that is behind on the roster misses a new device's emergency (enrollment-1, open)

- **Found by:** The independent test of the core on node processes (model-run).
- **Symptom:** A handheld that was off during four staff lists showed the emergency of a newly enrolled handheld after 14 s, on an idle radio.
- **Cause:** The sender's key is in the last venue update. Updates are fetched in order at a limited rate, and records of an unknown signer are dropped until then.
- **Attempt, undone (cf634bdd):** A node asked its neighbor for the one update that enrolls the sender, and used its key to verify alerts. The case took 0.21 s.
  An independent test then found two worse faults:
  - The key was only in memory. Two guards signed receipts with it and restarted, and the `saved` emergency did not reach command in 30 s (3 of 3 runs).
  - A page asked for the unknown sender's emergency channel, which failed its whole `set_talkgroups`. It played no later emergency's speech (2 of 2).
- **What a fix needs:** The early enrollment must be on disk before a receipt, and every reader of the roster must accept such a device.
- **Rejected, without building them:** Lifting the rate limit: over 400 updates would still take seconds, at several times the airtime, during an emergency.
  Sending all enrollments first: a checkpoint restates 2,400 of them.
- **Test:** `EarlyEnrollmentTest` is the expected failure.
