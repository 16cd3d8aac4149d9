# A catch-up reported a resolved order as urgent

**Found by:** independent test of durable state (model-run).

**Symptom:** A long order with a long resolution came in `urgent_alerts` (`resolved-alert-is-urgent`).

**Cause:** A companion that did not fit in the datagram was omitted. So was a resolution that still waited for its predecessors.

**Fix:** Companions go in their own datagrams, and a flag makes the receiver refuse the record without them, so a loss only delays it.

**Cost:** One more datagram for such a pair.

**Tests:** `CatchUpTest.reportsNoResolvedRecordAsUrgentIfThePairExceedsADatagram`.
