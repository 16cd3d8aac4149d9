# Congestion collapse in dense crowds

All figures are simulated. The **wait** is a run's longest time to show or save an alert while connected; the promise is 5 s. A wait under 1.5 s counts as 0 in means.
Single runs of one chaos seed move by a second or more between equivalent builds.

## The 45 failures of campaign 2000000

Each seed was replayed with a trace of every datagram. The kinds overlap, and twelve seeds that were already under 4 s after dcd32f0 were not traced further.

| Kind | Examples | Cause | Entry |
|---|---|---|---|
| The sender's disk is full | 2000539, 2002446, 2003373 | It reset its attempt count before each query, so it asked only the nearest screen, whose disk was full too. | Fixed: the seven traced seeds wait at most 2.1 s, from up to 16 s. |
| A dense room with media, often without interface signals | 2001201, 2001702, 2002673, 2004574 | Congestion collapse | Below |
| Jamming of 80% or more | 2002743, 2004257, 2004834 | The same with fewer devices | [jammed-crowds.md](jammed-crowds.md) |
| A tunnel beside a room | 2001336, 2002766 | Unicast requests collide at the room's edge. | Below |
| A choked cell or a capped relay | 2001675, 2003777, 2004415, 2004608 | The mesh filled the queue itself. | [choked-islands.md](choked-islands.md) |

No failure was traced to the checker.

## Problem

I expected jamming to explain most misses. In 2001201, 240 devices offered 27,000 frames a second, and each frame reached 2.5 receivers instead of 85. Repair requests, solicitations, joins and
custody claims were two thirds of them. A broadcast's contention window never grows, so nothing ended this. The nodes' estimates said 51% busy. Frames also waited over 1 s in the radio, and were then dropped as stale.

## Detection

Sequence numbers were already in every datagram, for the replay window. Loss on links of fair quality or better, as the mean over nodes and seconds:

| Run | Loss | Lost frames a second |
|---|---|---|
| `sector-field` with video | 32% to 41% | 140 to 530 |
| A crush in one sector | 50% | 790 to 880 |
| Five failing chaos seeds, at their worst | 68% to 88% | 2,000 to 6,000 |

The threshold is 60% for two windows of 250 ms. Three false detections needed further conditions:

| False detection | Effect | Condition |
|---|---|---|
| 1% to 4% of the nodes in `sector-field` | One of three seeds missed its worst feed's limit; not proven to be the cause. | Over 80 contenders for each free channel |
| A crush's own collisions read as foreign traffic, which lowered that bar. | Video that was requested 2 s later missed a limit on 5 of 15 seeds. | Use the slow average of the free share: 0 of 24. |
| A neighbor's unicasts to others are gaps too. | Routed packets were paced among 8 devices. | At least 12 contenders |

## What each change gains

| Variant, cumulative (wait in s) | 2001201 | 2002673 | 2004574 | 2001702 | 2001336 |
|---|---|---|---|---|---|
| dcd32f0 | 22.9 | 6.4 | 7.5 | 7.5 | 10.9 |
| In a collapse: space datagrams, send no flood backups, suspend media for overdue alerts | 3.8 | 1.6 | 5.1 | 8.4 | not run |
| A node that lags broadcasts a summary, and any holder answers | 2.9 | under 1.5 | 3.7 | 3.3 | 6.8 |
| Records are taken from unverified and stale flood copies; contenders discount distant devices; signals are spaced | 3.0 | under 1.5 | 3.6 | 4.0 | 1.7 |

On the two cases of `RepairUnderLoadTest` (mean wait in ms, 6 to 18 seeds):

| Variant | Jammed crowd | Dense room |
|---|---|---|
| dcd32f0 | 2,971 | 5,858 |
| Spacing of alerts only | 3,476 | |
| Spacing of media's signals too | 2,427 | |
| Holders answer lagging digests as well as summaries | 1,416 to 1,942 | 2,548 to 2,678 |
| Later changes to media and to the responder; no single ablation explained the rise | 2,423 | 3,615 |
| Fetches and receipt requests are broadcast in a collapse (ee3262f) | 1,912 | 2,276 |

## What failed

- I expected summaries to replace the guess from a lagging digest. The guess is worth a second under jamming, because digests are in beacons and cost no further frame.
- Suppressing a member's forwarding after four copies: 2,598 ms against 2,457 without.
- A channel share of 0.3 for alerts instead of 0.5, a hold of 2 s, and the crowd's long fetch backoff in a collapse: no gain, or worse.
- Two rules for 2002554, below. Marking a busy channel that decodes almost nothing as collapsed: still 7.2 s. Ignoring the neighbors' old airtime reports then: 6.0 s, and the jammed crowd got slower. Neither is kept.

## What still misses

At ee3262f, 6 of the 45 scenarios miss with their own seed. With seeds 1 and 2, 14 of 90 runs miss: eleven of these six, and one each of 2001206, 2004257 and 2004608.
None is proven physically impossible.

| Seed | Wait, s | What the trace shows | Next |
|---|---|---|---|
| 2003830 | 14.8 | 290 alerts in one room, at 6 Mbps, under 75% jamming and more. The 54 kB of records need 0.3 s of the free airtime, but about 400 frames a second are offered where 200 fit, since the spacing stops at 1 s. | Let a random subset of the nodes transmit. |
| 2002554 | 7.5 | 278 devices under 90% jamming decode 3 frames a second each. That is too few to show gaps, and old airtime reports hide the jam. | Expire those reports, and space beacons. |
| 2003342 | 6.8 | A roll call crosses a corridor under 84% jamming, with about 12 neighbors, where the crowd's rules switch on and off. | Delivery queries that yield. |
| 2001031 | 5.5 | Every device reboots under 88% jamming, and early beacons fill the first 2 s. | Detect a jam at boot. |
| 2004024 | 5.5 | 36 guards move to the edge of the range. Twelve directed links carry 170 frames in 5 s, and both sides still back off for 200 neighbors. | Count only recently heard contenders. |
| 2001667 | 8.2 | Over ten bridges and a feed share a 378 kbps cell. | [choked-islands.md](choked-islands.md) |

Of 250 fresh fault seeds from 3000001, none missed, and none waited over 4 s. The earlier rate predicts 2.4 misses, so that sample is too small to prove much.
