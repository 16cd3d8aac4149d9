# A resolution overtook an earlier alert

**Found by:** independent reproduction of the known issues (model-run).

**Symptom:** A catch-up showed 1, 3, 2, 4 (`resolution-overtakes-earlier-alert`).

**Cause:** A resolution that was a boot's first record travelled as a companion without its own merge.

**Fix:** It takes its merge along, in a separate datagram if necessary.

**Cost:** None measured.

**Tests:** `CatchUpTest.keepsTheOrderIfABootAfterARollbackStartsWithAResolution`.
