# A guard without a zone lost a move on a spare

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`zoneless-spare`).

**Symptom.** A person whose staff row has no zone gets the handheld's. Command moved them, and on a spare of another zone they had that spare's zone.

**Cause.** A move lapsed whenever its `rosterZone` differed from the present one, which is meant to detect a change of the roster.

**Fix.** For such a holder only the zone versions decide, and the move replaces the spare's zone. A move of 0.5.0 has no roster version, and keeps the comparison.

**Test.** `ConcurrentRequestsTest.carriesTheMoveOfAPersonWithoutAZoneToASpareOfAnotherZone`.
