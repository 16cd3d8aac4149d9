# Fewer than four feeds stay live on an overloaded approach to command

- **Found by:** The review of changed tests (model-run). `CommandPathTest` required four live feeds of 20 on one seed, and [a later change](record-4-anypath-cost.md) required that only of the mean of five.
- **Symptom:** 1 of 16 simulated seeds ends with three live feeds. Earlier builds missed on 2 and 4 of 20.
- **Cause:** In the traced seed, two refused feeds resumed 0.9 s apart, and the later was stopped only 3 s afterwards. Feeds 4 and 5 broke up meanwhile. A reservation fades in 1.2 s, which is probably less than the path's headroom needs to come back over ten hops.
- **Fix:** None was tried.
- **Test:** `CommandPathTest.commandRefusesTheFeedsThatDoNotFitAndKeepsTheRestLive` asserts the limit for each seed, as an expected failure, and still asserts the mean.
