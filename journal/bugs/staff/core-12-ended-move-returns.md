# A move returned with the earlier roster zone

Found by the independent test of durable state (model-run), in the reproduction on node processes `ended-move-returns`.

**Symptom.** Rosters said north, east and north again. The move from north, which the second had ended, applied again.

**Cause.** A move was compared only with the present zone.

**Fix.** The authority signs the roster version that last changed each zone, and a move has the screen's roster version. Cancelling on observation would fail on devices that skip versions through a checkpoint.

**Test.** `ConcurrentRequestsTest.restoresNoMoveWhenTheRosterReturnsToTheEarlierZone`.
