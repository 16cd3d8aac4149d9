# A device that is behind on the roster misses a new device's emergency

- **Found by:** The final independent test of the core (model-run), case `roster_backlog`.
- **Symptom:** A handheld that was off during four staff lists showed the emergency of a newly enrolled handheld after 14 s, on an idle radio.
- **Cause:** The sender's key is in the last venue update. Updates are fetched in order at a limited rate, and records of an unknown signer were dropped.
- **Fix:** A node buffers such a bundle for 2 s, and asks its neighbor for the one update that enrolls the sender. It takes only the key and the role, which never change, and only to verify signatures on alerts and confirmations. The roster, its version, permissions and revocations are untouched. A flood is forwarded unverified, so a neighbor that lacks the update too answers once it has it.
- **Rejected, without building them:** Lifting the rate limit. Over 400 updates would still take seconds, at several times the airtime, during an emergency. Sending all enrollments first, as with keys: a checkpoint restates 2,400 of them. Replying with a plain venue update: it would enter the in-order buffer, where an update of a second history could displace the true one.
- **Result:** The case takes 0.21 s (wall-clock, one run). In the simulator, with every other device about 350 updates behind, all show the emergency within 0.10 to 0.35 s on `sector-field` and 0.05 to 0.25 s on `muster-roll-call`, seeds 1 to 3. A known sender takes under 0.05 s.
- **Cost:** Messages 85 and 86. A node sends at most 16 requests a second, and 20 replies a second after a burst of 20. In those runs the first second's busy airtime changed by -1.3 to +1.8 points.
- **Not changed:** A new device's receipts, sign-ins, pins, moves and suspensions still count only once the roster has caught up. An early enrollment is not stored, so a restarted node asks again.
- **Test:** `EarlyEnrollmentTest`. Its network cases also passed on seeds 2 to 21.
