# Dispatch counted hops from a device that was not at the incident (wall-13; wall-14 is open)

- **Found by** an independent test of the pages (model-run), on node processes.
- **Symptom.** The wall listed a guard 270 m from the incident, as "1 radio hop", ahead of one at 50 m.
- **Cause.** Hop counts limit the distances by post, and were always counted from the alert's sender. The reporter had walked on, or the emergency's author had left that handheld for a spare.
- **Fix.** The wall counts from the device that reported the position. `NearestGuards` uses no hops if that device has a newer position over one hop (40 m) from it.
- **Regressions of the first fix (wall-15, wall-16).** A second independent test found that it counted from a spare without a position, and took a position from before the alert for a departure. Both tests below now pass through those states.
- **Cost.** In that case a guard without a position is ranked by post, even if they have left it.
- **Failed tests.** The first tests asserted the order of names, and passed without the fix, because the list is by post until the link state is complete. They now assert the distances.
- **Tests.** `WallDispatchTest.shouldIgnoreTheHopsToAReporterWhoHasLeftTheIncident` and `shouldCountHopsFromTheSpareOfAnEmergencysAuthor`.

## Open: wall-14

If the reporter walks on and reports no further position, the list is still wrong. The screen then has the same positions, posts and links as when the reporter stays and the other guard leaves their post, where the hops give the right answer. No rule is right in both cases.
`WallDispatchTest.shouldIgnoreTheHopsToAReporterWhoHasLeftWithoutANewPosition` is the expected failure.
