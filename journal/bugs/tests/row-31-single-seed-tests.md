# Tests that passed on one seed (rows 31, 32 and 40)

Found by the review of recorded results (model-run). Figures are simulated.

| Scenario | Seeds that missed | Seeds that miss | Limits missed |
|---|---|---|---|
| `overload` | 8 of 50 | 2 of 20 | Base share (0.46 against 0.5); rarely an inversion of up to 6 s |
| `overload-no-signals` | 20 of 50 | 2 of 20 | Base share (0.49) |
| `pinned` | 3 of 20 | 3 of 20 | The pinned feed's live share (0.79) and join (2.3 s) |
| Two repeaters in a chain | 3 of 38 connected | Not rerun | Live share (0.93) and voice share (0.82) |

**Fixed.** Without a busy time, feeds returned up to 4 s after a jam. `DispersionMeter` forgot only by sample count, and previews give few samples. Its samples now fade in 200 ms too; `DispersionMeterTest` shows it.

**Open.** At a jam of 92%, the pinned feed and the talker alone use 0.76 of what is left, and the feed's chunks run late. Keeping a suspended feed's rank during a jam helped `overload` (1 of 16) but left the pinned feed at 0.6, and was dropped.
The chain was not traced. In `refused-feed-resumes` (row 35; 4 of 6 seeds), feeds whose viewers have left still count as watched through their previews. They resume and reserve room while the load is 0.08.

`BundledScenariosTest` and `FixedRadioTest` keep the limits, and run 8 and 12 seeds. They assert every promise and every other limit,
bound the number of seeds that miss and the size of each miss, report each miss as an expected failure, and expect some seed to miss. `LossOrderKnownIssuesTest` expects the inverted loss order (row 32) in `jam-inversion`, which shows it for 1 to 2 s on 7 of 8 seeds.

## A later review (model-run)

| Scenario | Seeds that miss in 0.5.0 | At the review | Misses that the test allows |
|---|---|---|---|
| `overload` | 3 of 16 | 12 of 80, of which 3 invert the loss order for 3 or 4 s | 3 of 8, down from 4 |
| `overload-no-signals` | 6 of 16 | 12 of 80, of which 2 invert it for 3 or 5 s, and one has a `talk_grant_share` of 0.67 (seed 46, not traced) | 3 of 8, down from 6 |
| `pinned` | 9 of 16 | 8 of 16 | 4 of 8 |
| Two repeaters in a chain | 1 of 16 | 1 of 16 | 3 of 12, down from 4 |

None is worse than in 0.5.0, whose tests passed by their choice of seed. `pinned` misses far more often than the first table says, so a change that only shifts the histories can exceed its bound.
`jam-inversion` stayed within the documented 2 s on all of 24 seeds, so `BundledScenariosTest` also expects a longer inversion in `overload`.
