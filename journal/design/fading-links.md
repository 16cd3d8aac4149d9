# Links and the backbone on a fading radio

All figures are simulated, from `RoutingBenchmark`, seed 1, one run each, while other layers were changing. Small differences are noise. "Before" is 8252119.
The *strip* is 400 guards on 560 x 35 m. The *crop* is the 750 Pemberton guards around the surge.

## Problem

On the field profile the idle venue was 3.8% busy. A node had 100 neighbors, 48% of the nodes were in the backbone, and 800 joined or left it each second.
One estimate over 6 s served two purposes. It was too slow to follow shadowing, which lasts 2 s, and too fast to average it out.

## Steps

| Crop, idle, 15 s | Busy | Neighbors | Backbone share | Changes | Records |
|---|---|---|---|---|---|
| Before | 3.75% | 99 | 0.45 | 3,695 | 7,388 |
| Current and long-term estimates from the signal; rare devices unlisted; lazy handshakes; four evaluations for a change; slower beacons | 2.73% | 45 | 0.29 | 401 | 2,761 |
| The same without signals | 3.13% | 62 | 0.66 | 960 | 7,988 |

**The first version was worse than before without signals.** The estimate changed only when a beacon arrived, and a gap counted as five beacons at most. So a device at 60 m that was heard
twice had an estimated loss of 20%. Overdue beacons now count, and where many devices are weak, a new one starts as inaudible. On the strip that gave a backbone share of 0.25.

| Strip | Changes | Records | Link state sent |
|---|---|---|---|
| Before (24% busy) | 1,588 | 3,898 | 4.4 MB |
| The first version | 126 | 882 | 2.1 MB |
| A faded link stays advertised while two hops span it; a node keeps its advertiser; updates share the beacon's datagram | 47 | 221 | 0.6 MB |

Marking records as minor, with ten times the scope interval, took the crop from 3.5 to 2.7 MB. Faster catch-up was not the cause that we suspected: without it, 2.4 MB.

On the whole venue link state still used its whole budget. The cause was the cold start: most nodes joined the backbone for a second, and every member forwarded every
record and withdrawal. Three evaluations for a change, also while unsettled, cut the crop's changes in the first 4 s from 1,155 to 442. Sampled nodes then knew 99% of the routes after 3 s, not 8 s.

| Resign at / join above (strip, 20% busy) | Backbone share | Forwards + backups a flood |
|---|---|---|
| 16 / 96 | 0.26 | 106 + 67 |
| **16 / 192** | 0.24 | 97 + 74 |
| 32 / 192 | 0.24 | 94 + 104 |
| 48 / 384 | 0.22 | 89 + 115 |

A smaller backbone only turns forwards into backups. Twelve evaluations before resigning gave a larger backbone (0.28) and more link state.

## What the signal adds

Less than we expected for the cost, and much for the ranking. At 24% busy, links of cost 16 deliver 0.75 of large frames with the signal, 0.73 without, and 0.73 before. But the signal spreads those
links from about 0.6 to 0.9, and finds 11 of them in place of 9. Delivery under load fitted `0.92 (1 - l) / (1 + 4 l)` for an idle loss `l`: interference acts like 6 dB less margin.
The curves were fitted at one load, with senders spread evenly. They do not adapt to the present load.

## Movement

A 25 s average is wrong for 25 s after a surge. The first detector used a node's own links: 30% of the good ones changed. It fired falsely on 8% of beacons when idle. With four links required it was quiet,
but then found only 15% of the beacons during a surge of 40% of the crop, seconds late, because guards who move together keep most of their links.

Each node now advertises its changed share, and compares the neighborhood's mean with its usual level. Idle, 0.1-0.4% of beacons are unsettled. In a surge on the ideal profile, 2,100 beacons a second are, 2 s after it ends,
in place of 290. Without signals and under load it detects about half as much as with them. A lower threshold detected more and did not improve the paths.

## A gap in the election

Raising the join threshold made the property test fail, and the fault was old. Two adjacent nodes could each be served by a different group of members, with no link between the groups.
A node now also requires that the members near it are connected. The test runs 2,000 venues in place of 200. The backbone grew by about one point.

## The command gradient

The measure is how many of 200 walks a second along the next hops loop or end. A ring of 200 guards is cut, at 13% busy; about 60 failures are the second that it takes to notice.

| Seeds 1-3 | With signals | Without |
|---|---|---|
| Before (seed 1) | 685 | 756 |
| Triggered adverts, long-term link costs | 284, 259, 182 | 405, 414, 354 |
| Triggered adverts, current link costs | 67, 110, 72 | 294, 460, 233 |
| Overdue adverts share a neighbor's rise | 86, 247, 85 | 152, 83, 120 |
| The same without triggered adverts | 72, 302, 169 | 160, 208, 123 |
| **With minimum progress and split horizon, and the later changes above** | 81, 198, 171 | 61, 63, 137 |

**Wrong guess:** that long-term costs would calm the gradient. They kept dead links in it. A feasibility rule like Babel's changed nothing and was removed. The real causes were
an advert whose successor was lost, which the minimum then prefers, and two neighbors of nearly equal cost that ranked each other first by load. Requiring progress of 12 cut failures after a surge from 278 to 44.
One trace showed a brief lucky link across the 68 m gap turning the ring around, which probably explains the spread between seeds.

## What is left

In a single file at 15 m spacing, 16% busy, 26% of the walks still fail (44% before), a flood reaches 81-94% of the devices (75% before), and 96% of packets arrive (90% before). Some link of 40 is
deeply shadowed much of the time, but over half of the failed walks are loops. After a surge on the harsh radio of [unicast-under-load.md](unicast-under-load.md), 7% of walks loop (37% before).
