# Gossip on a congested channel, and media that yields only to a real lag

All figures are simulated. Each chaos scenario ran with its own seed and with seeds 1 and 2, so they guided the design and overstate its gain.

## Problem

About one chaos seed in 400 missed the 5 s deadline, mostly in a jammed crowd. A frame there reaches a given neighbor about one time in three. A pull needs
several frames in a row over one link, and most copies of a flood are redundant, so both spent the little airtime that was left on colliding with each other.

## Design

While a node is congested it stops forwarding alert floods, and takes random turns to broadcast one full datagram of the records that most neighbors lack.
Neighbors say what they hold in a salted Bloom filter, which travels with beacons and with those datagrams. The filter replaces the broadcast detailed summary.
A node at the mouth of a passage keeps flooding, since the passage has no other holder.

Smaller changes came with it: alerts get 0.3 of the collapse spacing, over 85% loss counts as a collapse at any frame rate, a fetch over a fading link shrinks
after a timeout, and a sender with a full disk asks screens in range by broadcast. **They were measured only together, so each one's gain is unknown.**

| Scenario | Runs of 3 with a violation, before | After | Fetches, before | After |
|---|---|---|---|---|
| 920057 | 3 | 1, by 12 ms | 1,519 to 1,549 | 959 to 1,335 |
| 920108 | 2 | 0 | 677 to 1,019 | 110 to 124 |
| 920579 | 3 | 0 | 277 to 337 | 108 to 135 |
| 921099 | 3 | 1, by 0.7 s | 250 to 552 | 160 to 228 |
| 2001031 | 3 | 1 | 2,284 to 2,542 | 1,375 to 1,627 |
| 2002554 | 3 | 0 | 1,411 to 1,695 | 101 to 155 |
| 2003342 | 3 | 0 | 1,068 to 1,342 | 751 to 937 |
| 2001667, choked cells | 3, one of them not an alert's | 2, with far more late copies | 788 to 833 | 851 to 1,115 |

These runs include chaos's staff requests. An earlier comparison without them also had 2003830 (75% jamming at 6 Mbps: 3 of 3 both before and after, with the worst
reach down from 11.0 to 8.8 s) and 2004024 (links at the edge of the range: 3 before, 2 after). For none of the remaining misses is it shown that the channel could not carry the bytes.
In 921099 the late devices are a single file that hangs on a room of 140 under 90% jamming.

Of 287 fresh fault seeds from 5100001, run before the fix of the loop below, 286 broke no promise. Seed 5100163 hung in that loop, and passes with the fix. That is too few to show a change from one in 400.

The cost is small where the channel works: in `muster-roll-call` (seeds 1 to 3) the slowest save went from 336, 377 and 516 ms to 322, 435 and 544 ms.
`backlog` and `alert-storm` (ideal profile, one run each) keep every promise, with a slowest reach of 627 and 872 ms.

## An endless loop

The first version drew a turn from an interval proportional to the number of contenders, which can be 0. A record that cannot be sent yet then kept one timer due forever.
Two reseeded runs of 2001031 hung. The interval now counts at least one holder.

## When media yields

With anypath forwarding, random nights 8 and 29 lost a corridor's video and voice for seconds, while their alerts arrived within 200 ms at p99. I guessed that short lags of successive
alerts chained into one episode. A trace showed no lag at all: 77 of 78 triggers were the early start from [jammed-crowds.md](jammed-crowds.md), three records in 2 s on a collapsed channel,
which is an ordinary rate on a busy night.

The early start now takes 12 records. A smaller lag on a collapsed or briefly saturated channel must last, as on a merely busy one. `LagTracker` also ignores a lag that is about to end,
waits longer after a restart or on a poor link, and gives up after 3 s of suspension.

| Night | Suspensions | Feeds served, of 14 | Voice share | Slowest alert, ms | Fetches |
|---|---|---|---|---|---|
| 8, before | 295 | 3 | 0.939 | 719 | 32 |
| 8, after | 0 | 7 | 0.996 | 197 | 1 |
| 29, before | 679 | 2 | 0.980 | 524 | 9 |
| 29, after | 0 | 9 | 0.996 | 161 | 0 |

Alerts got faster too, probably because the feeds no longer restart together. These two nights were chosen because they failed, and each ran once.

## The evacuation

An alert had been reported to take 6.2 s while 2,400 guards confirmed an order within 10 s and command talked to all. Two reconstructions on the field profile did not reproduce that,
with or without gossip. With 12 alerts in an otherwise idle venue the slowest took 160 ms before and 189 ms after. With the first 10 s of `match-night-field` and 36 more alerts, it took 499 and 411 ms.
The cause of the reported delay is unknown.

## Tests of the policies

PIT made 263 mutants of eight classes: `LagTracker`, `MediaPreemption`, `RepairContention`, `DemandTable`, `RecordFilter`, `RequestSlot`, `Backoff` and `Admission`. Their direct tests alone killed 185, including
all of `LagTracker`'s. Tests for some survivors in `MediaPreemption` and `DemandTable` were added afterwards. `BroadcastResponder`, `FilterBroadcaster`, `RepairClient` and `UplinkPusher` are tested only through whole nodes.
