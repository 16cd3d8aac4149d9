# A retry of a delivered order was refused

**Found by:** independent test of durable state (model-run).

**Symptom:** A repeated `request_id` got `expired` or `invalid` (`retry-is-refused`).

**Cause:** Checks whose verdict changes with time ran before the lookup.

**Fix:** The lookup comes first, with the order's talkgroup normalized.

**Cost:** None measured.

**Tests:** `SocketApiTest.retryOfAnAcceptedRequestReturnsItsIdAfterItsExpiry`.
