# Joins and routes take over 1 s (rows 33 to 35, 37 to 39, 42 and 43)

Found by the review of recorded results (model-run). Figures are simulated. All are open, and no further fix was tried. `DeadlineKnownIssuesTest` shows each symptom in a small venue; that its cause there is the recorded one is an inference.

| Row | Scenario in `regressions/` | Seeds that miss | Worst | Recorded cause |
|---|---|---|---|---|
| 33 | `restart-keyframes` | 4 of 5 | Join of 4.4 s | [Keyframe storms](keyframe-storms.md) |
| 35 | `refused-feed-resumes` | 2 of 4 | Join of 1.4 s | [Feeds without viewers resume first](media-misses.md) |
| 37 | `surge-poor-radio` | 2 of 6 | Outage of 2.0 s | [Routing competes with video](unicast-under-load.md) |
| 38 | `break-freeze` | 4 of 6 | Freeze of 5.2 s | Not traced |
| 39 | `slow-radio-joins` | 3 of 5 | Join of 1.5 s | [A keyframe's time on a long or slow path](credit-tree.md) |
| 42 | `single-file-routes` | 3 of 5 | Outage of 1.8 s | [Shadowing and gradient loops](fading-links.md) |

Row 34, late joins on 65 overloaded hosts, was not rerun, and shares row 33's test of that symptom.
Row 43, [one gap in speech after a revocation](revocation.md), did not show on 20 simulated seeds, and has no test.
