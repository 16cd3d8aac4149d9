# Tests that passed on one seed (rows 31, 32 and 40)

Found by the review of recorded results (model-run). Figures are simulated.

| Scenario | Seeds that miss | Limits missed |
|---|---|---|
| `overload` | 8 of 50 | Base and enhancement shares; once an inversion of 6 s, and once a refused talker |
| `overload-no-signals` | 20 of 50 | Base and enhancement shares; once an inversion of 7 s |
| `pinned` | 3 of 20 | The pinned feed's live share (0.82) and join (1.5 s) |
| Two repeaters in a chain | 3 of 38 connected | Live share (0.93) and voice share (0.82) |

The misses are open and not traced. `BundledScenariosTest` and `FixedRadioTest` keep the limits, and run 8 and 12 seeds. They assert every promise and every other limit,
bound the number of seeds that miss and the size of each miss, report each miss as an expected failure, and expect some seed to miss. `LossOrderKnownIssuesTest` expects the inverted loss order (row 32).
