# Suspend counted as running time

**Found by:** independent test of durable state (model-run).

**Symptom:** An emulated suspend of 27 h expired an open emergency (`suspend-expires-alerts`).

**Cause:** The run clock used the clock of frame deadlines, which counts suspend.

**Fix:** `Host.getRunningTimeUs` reads CLOCK_MONOTONIC.

**Cost:** Tests on node processes cannot use an emulated suspend to reach an expiry.

**Tests:** `RetentionTest.doesNotCountASuspendAsRunningTime`.
