# A revoked screen confirmed a pin

**Found by:** independent check of clients' records under faults (model-run).

**Symptom.** `set_pinned` on a revoked screen replied `durable: true`, although no other screen accepts its pins.

**Cause.** The request checked the configured role, not the roster.

**Fix.** It is refused with `forbidden`, like a move or a suspension.

**Cost.** None.

**Test.** `RevokedScreenTest`.
