# Freezes at command after a break

All figures are simulated. Each cause was found by logging every custody offer of the chunks that arrived late.

## Costs that rise too slowly

`festival.yaml` froze for 1,221 ms on seed 1. The guess was that chunks stuck at the dead footbridge blocked later ones. In fact that freeze
began 3.4 s after the crash and beside the camera, where costs still read 520 to 560 against a true 620. One chunk was offered over a hundred times there.

The [stale-tick rule](command-path.md) does not prevent this. From reading it: a node advertises the freshest tick of any cheaper neighbor, but its
cost may come from another, so fresh ticks spread sideways into costs that lead nowhere. Tying the tick to the best neighbor, as DSDV does,
would spread the news at one hop for each beacon. That was not built.

Command already floods its demand every 400 ms, and each copy carries its sender's cost. That is a second gradient, rebuilt from nothing by each
flood and free of charge. Its paths are poor, as only relays forward, so a chunk takes it only after it has been led two hops' cost uphill.

| Freeze p99 in `festival.yaml`, ms, cumulative | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before (range of the three: 750-1,221) | 1,221 | | |
| A chunk in a dead end follows the latest flood | 384 | 667 | 634 |
| Every third retry uses the beacons' candidates; command floods early when a feed is 50 ms overdue | 534 | 519 | 646 |
| Two later builds, with the other changes below | 447, 901 | 390, 362 | 483, 523 |

The second step answers two things in the traces, a wait of 160 ms for the next flood and 20 retries to a single candidate, but its gain is
within the noise of three seeds. On a ring three guards wide that is cut in one place, six seeds went from 1,220-1,831 ms to 289-438 ms.

## A resumed guard offered its choked uplink

`faults.yaml` froze for 1,305 ms on seed 2, just after paused guards resumed. The late chunks were on the uplink route, with every cell choked. A slow
uplink serves when there is no mesh path, and a guard that has slept for 4 s has heard of none, so its first beacon drew the feed. It now listens
for 700 ms first, and a chunk that goes uphill on the uplink route returns to the mesh. With the dead-end rule, seeds 1 and 2 went from 842 and 1,305 ms to 428 and 455 ms.
A later build gave 353, 387 and 941 ms on seeds 1 to 3. Seed 3 on the final build gave 956 ms, which is the restart after a 10 s partition.

## A partition read as overload

Overdue feeds lowered command's feed limit, which then rose by one every 2.5 s, and the screen said `no_airtime` meanwhile. Now a feed whose
announcements stop too gives its share of the limit back, and with five feeds or fewer only measured delay counts. That has a price: alone, it took
the base share behind a 1.5 Mbps [bottleneck](receiver-bottleneck.md) from 0.17 to 0.04, probably because those refusals had relieved it.

A camera also keeps announcing every 1.5 s for 20 s after its viewers fall silent, so that they rejoin soon after a partition. Doing the same while it is
suspended would correct a stale `no_airtime` sooner, but gave a base share of 0.540 against 0.544 in `overload-no-signals.yaml` (48 seeds), which has none to spare.

## A keyframe behind its own backlog

`pinned.yaml` missed its live share of 0.93 on 11 of 24 seeds, though not on the first six. Under 92% jamming one feed used 60 ms of airtime a second, not 25,
and showed nothing: the oldest chunk is sent first, so each keyframe waited behind chunks that it made useless.

| 24 seeds | Screen's live share, mean and worst | Seeds under 0.93 |
|---|---|---|
| Before | 0.887, 0.623 | 10 |
| Do not send a chunk that has waited 100 ms once a later keyframe is here | 0.967, 0.892 | 4 |
| **Also stop offering and repairing it** | 0.971, 0.902 | 3 |
| The same without the 100 ms | 0.959, 0.909 | 7 |

## Far voice on slow hosts

With 2 ms of processing delay and 2 ms of jitter, the worst talker in `match-night.yaml` got 0.77 to 0.90 to its screen, against a limit of 0.8. Each
unanswered offer cost 40 ms, two or three times on the way. A voice chunk's two copies were 0.3 ms apart, so one hidden video burst could destroy both.
In a 10 s excerpt (two seeds), spacing them by 3.5 ms raised that talker's share from 0.90 and 0.89 to 0.96 and 0.95. A third copy gave 0.97 and 0.93,
and was dropped. The whole scenario then gave 0.93 to 0.94 on three seeds.

## A chunk that dies with its custodian

The 901 ms above was such a chunk, as was a freeze of 681 ms in one `match-night.yaml` run; the next build froze for 1,097 ms on seed 1, over the limit again. Screens
noticed only when the next chunk arrived, and a keyframe then had to cross the detour. Command now names the overdue chunk as it floods early, and the
source pushes it again on the flood route. A trace showed that the chunk after it took 600 ms to crawl out of the dead end, so that one is resent too.

| Freeze p99 in `festival.yaml`, ms | Seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| No resend | 1,097 | 452 | 495 | | | |
| One chunk | 381 | 401 | 735 | 1,200 | 468 | 604 |
| **Two chunks** | 389 | 409 | 504 | 810 | | 491 |

Under jamming, resending made `pinned.yaml` miss on 5 of 12 seeds, so a jammed source does not.

## What is left

The flood route is slow: its few candidates need many retries, and duplicates multiply on it. The goal of 500 ms is missed on some seeds.
`pinned.yaml` misses its limit on 7 of 24 seeds of the final build (mean 0.954), with or without resending; the 3 above was partly luck, or later changes cost some of it.
