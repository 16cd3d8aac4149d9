# Open: two uninformed devices share an expired emergency

**Found by:** independent test of durable state (model-run).

**Symptom:** A spare beside a returning device raised an emergency that had been resolved and had expired (`returning-device-revives`).

**Cause:** Neither has the resolution or the watermark.

**Fix:** None is possible. Take a second history in which nobody resolved the emergency and every screen was off for the 27 h. The two
devices have the same disks, clocks and messages in both. In the second the spare must raise the emergency, so it does in the first too. A
wall-clock cutoff would hide that real emergency.

**Cost:** The record leaves the log at the first contact with an informed device.

**Tests:** `RetentionTest.revivesNothingBetweenTwoDevicesThatMissedTheExpiry` (expected failure).
