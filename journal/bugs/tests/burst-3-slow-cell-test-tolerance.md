# A test tolerated any broken promise on one seed

- **Found by:** The review of changed tests (model-run).
- **Symptom:** `SlowCellTest` passed if two of three seeds passed, so the third could show a duplicate or an early `saved` report, and a missed deadline was not reported.
- **Cause:** It counted whole runs, although only the deadline has an open bug.
- **Fix:** Each seed that runs must keep every other promise, and a missed deadline is reported as an expected failure of row 1.
- **Test:** `SlowCellTest.keepsTheDeadlineOnTwoOfThreeSeeds`.
