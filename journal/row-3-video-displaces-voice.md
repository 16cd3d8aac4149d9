# Added video costs voice and the served feeds (rows 3 to 6)

Found by the review of recorded results (model-run). Figures are simulated. All are open, and no further fix was tried. `LossOrderKnownIssuesTest` shows each in a small venue; that its cause there is the whole venue's is an inference.

| Row | Scenario in `regressions/` | Result | Recorded cause |
|---|---|---|---|
| 3 | `simultaneous-feeds` | Voice 0.84 to 0.93 on seeds 1 to 4; 1.00 without the feeds | [Simultaneous starts, and unreported lost voice](reservation.md#load-sweeps-still-fail) |
| 4 | `fading-link-voice` | Voice 0.73 beside a whole feed, on 1 of 5 seeds | [Speech expires before a fading link](media-misses.md) |
| 5 | `weak-cell-admission` | 0 to 2 of 12 feeds served, voice down to 0.94 | Over-admission |
| 6 | `wide-sense-admission` | 0 to 3 of 12 served, freezes of 6 to 8 s | [Over-admission without busy time](capacity-estimate.md) |
