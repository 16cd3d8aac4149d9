# Assignments did not agree after a jam in a large venue (open)

- **Found by:** A search of simulation seeds for `regressions/chaos-7002090` (model-run).
- **Symptom:** On 4 of 40 seeds, the 286 devices disagreed at the end, 16 s after the last request. In the one run that was read, some lacked a sign-in. The scenario has a jam, a power loss of every device and no busy time.
- **Cause:** Not traced.
- **Test:** `RareMissKnownIssuesTest`, an expected failure.
