# A resolution expired before its emergency

**Found by:** independent test of durable state (model-run).

**Symptom:** The emergency was urgent again after a restart (`resolution-expires-first`).

**Cause:** Expiry went by storage time alone, and the emergency was stored 4 h after its resolution.

**Fix:** A watermark stops before a resolution whose subject stays, or has not arrived within seven periods.

**Cost:** The rest of the resolution's chain stays as long.

**Tests:** `RetentionTest.keepsAResolutionUntilItsDelayedEmergencyExpires`.
