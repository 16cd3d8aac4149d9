# Assignments did not agree after a jam in a large venue (open)

- **Found by:** A search of simulation seeds for `regressions/chaos-7002090` (model-run).
- **Symptom:** On 1 of 12 seeds, some of 286 devices lacked a sign-in at the end, 16 s after the last request. The scenario has a jam, a power loss of every device and no busy time.
- **Cause:** Not traced.
- **Test:** `RareMissKnownIssuesTest`, an expected failure.
