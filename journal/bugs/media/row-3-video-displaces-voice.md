# Added video costs voice and the served feeds (rows 3 to 6)

Found by the review of recorded results (model-run). Figures are simulated.

**Cause of the lost voice.** In `simultaneous-feeds`, each hop's delay stayed under 20 ms while half the speech was lost. Its frames collided with hidden senders' video, and repairs took 200 to 300 ms.
Nothing counted that as lateness, the meters needed 0.6 s to show the load, and the best feed ran for another 1.3 s.

**Fix.** `VoiceLossDetector` pauses a device's video while voice goes missing around it on a busy channel. `LossOrderTest` shows it.

| Attempt | Voice | Seeds under 0.9 |
|---|---|---|
| None | 0.875 | 8 of 12 |
| Lost voice makes the terminator stop feeds at once, and ends their allowance for 8 s | 0.907 | 6 of 12 |
| ... and a smaller allowance on a slow channel | 0.899 | 6 of 12 |
| A pause of 100 ms at any repair request | 0.972 | 0 of 15, but `overload` misses its video limits on 6 of 12 instead of 1 |
| **A pause of 60 ms once a chunk is 130 ms overdue** | 0.944 | 2 of 20 |
| ... and the terminator's rule too | No gain | |

**Open.** `LossOrderKnownIssuesTest` shows each in a small venue.

| Row | Scenario in `regressions/` | Result | Cause |
|---|---|---|---|
| 3 | `jammed-cameras-voice` | Voice is 0.91 to 0.99, and 1.00 without video | The pause starts only after a loss. |
| 4 | `fading-link-voice` | The talker is under 0.8 on 20 of 30 seeds | Not the loss order: 19 of 30 miss without any video. [Speech expires before a fading link](../../design/media-misses.md), and nobody is told. |
| 5 | `weak-cell-admission` | Under 2 feeds served on 6 of 6 seeds; voice is 0.999 | Nine feeds that start within 2 s are admitted before the load shows. Not fixed. |
| 6 | `wide-sense-admission` | Under 2 served on 9 of 12 seeds before the fix; voice is 0.99 | The same, [without busy time](../../design/capacity-estimate.md). Not fixed. |

`match-night-harsh` (seed 1) had a talker at 0.33. The load sweeps that still lost voice had [three more causes](row-3-voice-in-load-sweeps.md).
