# Command's feed freezes on a fading chain (rows 38 and 42)

Found by the review of recorded results (model-run). Figures are simulated, on the field profile, in a single file at 15 m spacing. Both rows stay open in `DeadlineKnownIssuesTest`.

## What the radio allows

A neighbor's mean power is -74 dBm and the next one's -85 dBm, with 5 dB of shadowing that lasts about 2 s. A receiver needs -82 dBm. For each 100 ms of an outage, I computed from the emulator's shadowing
the chance that a frame crosses the file's weakest gap over any link. Under 20% counts as a fade; it often falls to 0 to 5%, where the base layer alone would need over 30% of the airtime.

| Scenario | Seeds that miss 1 s | Outages over 1 s | With 500 ms or more of fade |
|---|---|---|---|
| `single-file-routes` (row 42) | 7 of 20 | 11 | 10 |
| `break-freeze` (row 38) | 23 of 40 | 33 | 12 |

The fades last up to 2.2 s, so no protocol meets 1 s on every seed. Row 42's outages are nearly all fades. Most of row 38's are not.

## The defect

A custodian raised a candidate's cost after two unanswered offers, unless it had at most two neighbors. On a fading radio a chain's devices have four to six, so the only way on became dearer than the way back.
Chunks went backwards, for up to nine hops, while the costs counted up. The penalty now applies only to a link that others bypass.

| Variant, `break-freeze`, 40 seeds | Seeds that miss | Mean of the longest freeze | Live share |
|---|---|---|---|
| None | 27 | 1,777 ms | 0.77 |
| **No penalty for a link that nothing bypasses** | 22 | 1,438 | 0.82 |
| No penalty at all | 24 | 1,469 | 0.83 |
| The second, and the cost flood ignores a shadow on such a link | 21 | 1,366 | 0.84 |
| The fourth, and a sparse node never waits for command's ticks | 23 | 1,385 | 0.84 |

The last three are within the noise of the second. A later build with the second gave 23 misses, 1,592 ms and 0.81, so the gain is small. `CommandGradientTest` shows the defect. The recorded `festival` runs were not repeated.

## What is left

Chunks still turn back when a link's current cost rises, and one returned chunk holds all later ones while command's ticks are late. Untried: moving backwards only to a neighbor whose tick is newer.
