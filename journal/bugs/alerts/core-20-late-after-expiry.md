# A device that missed an expiry marked new alerts late

**Found by:** independent test of durable state (model-run).

**Symptom:** All 14 new alerts were `late` (`false-late-after-expiry`).

**Cause:** A new chain named no expired chain, so it looked unrelated to the one that the returning device still held.

**Fix:** Without a live head, a boot's first record names its last four expired chains.

**Cost:** Up to about 40 bytes in one record of a boot.

**Tests:** `RetentionTest.marksNothingLateOnADeviceThatMissedAnExpiry`.
