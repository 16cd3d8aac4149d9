# Joins and routes take over 1 s (rows 33, 34, 37 and 39)

Found by the review of recorded results (model-run). Figures are simulated. All are open, and none is proven impossible. `DeadlineKnownIssuesTest` shows each symptom in a small venue; that its cause there is the recorded one is an inference.
Rows [35](row-35-refused-feed-resumes.md), [38, 42](row-38-chain-freezes.md) and [43](row-43-revoked-forwarder.md) have their own files.

| Row | Scenario in `regressions/` | Seeds that miss | Worst traced |
|---|---|---|---|
| 33 | `restart-keyframes` | 19 of 20 | Join of 2.8 s |
| 37 | `surge-poor-radio` | 6 of 50 | Outage of 1.6 s |
| 39 | `slow-radio-joins` | 8 of 20 | Join of 1.5 s |

Row 34, late joins on 65 overloaded hosts, was not rerun, and no test reproduces it.

## Joins: the keyframe's airtime

In the four traced seeds the request reached the source within about 100 ms, and a keyframe was fresh or followed at once. The time went into carrying it.

| | Keyframes | One transmission | Time to the slowest traced viewer | Busiest radio |
|---|---|---|---|---|
| Row 33 | Three at once, about 45 kB each | 100 frames of 0.51 ms: 51 ms | 1.2 to 1.3 s | 43% to 48% |
| Row 39 | One of 25 kB, at 6 Mbps | 18 frames of 2 ms: 36 ms | 0.6 s | 35% to 39% |

A tree on the field profile sends each symbol [9 to 14 times, and an oracle 8.7](../../design/credit-tree.md); that was measured on other venues. By that estimate, row 33's keyframes need 0.45 to 0.7 s of airtime and row 39's 0.3 to 0.5 s, beside the feeds' other frames.
A keyframe that arrives over 500 ms old is no live picture, and the frames behind it queue, so the viewer often waits for a second one. Meeting 1 s needs a cheaper tree or smaller keyframes; no defect was found.

## Routes

In three traced seeds, the pings of one pair failed at the same one or two hops for over a second, and were dropped there when the retry budget ran out. That budget was the wrong guess:

| Variant | Seeds that miss | Mean of the longest outage |
|---|---|---|
| None | 5 of 30 | 851 ms |
| One free retry for a destination whose last packet was dropped | 5 of 30 | 855 |
| No retry budget | 5 of 30 | 848 |
| None | 6 of 50 | 811 |
| A packet past the budget is flooded wherever its destination is | 4 of 50 | 781 |

None was kept. The routes of those hops were stale; why they stayed so was not traced.
