# Relay set and flooding

All figures are simulated time. Unless noted, they come from a throwaway probe that flooded 60-byte messages from
random devices on Pemberton (2,462 devices, seed 1), with one run for each row, while the other layers were still
changing. Small differences are noise.

## Problem

The feasibility prototype needed 2,403 transmissions to flood with every node, and 1,581 with OLSR's multipoint
relays. A bare connected dominating set needed 202 and reached 76%. Every live camera and talker floods about once a
second, so we wanted full reach for 350 to 500.

## What we take from prior work

We read the abstracts of RFC 5614 and RFC 7181, descriptions and excerpts of implementations of RFC 3626's relay
selection, and batman-adv's concept and originator message pages. We did not read the RFCs in full.

| Source | Taken | Different here |
|---|---|---|
| OLSR | Relays chosen from two-hop knowledge. Only relays originate link state, and they list their selectors. Jitter before forwarding. | In OLSR each node picks its own covering set, and the union of those sets is what costs 1,581. Here a node elects itself, and only if the existing relays leave a gap. A node selects one relay, for advertising only. |
| OLSRv2 | Link metrics in relay selection. | One relay set serves both flooding and routing. |
| OSPF-MDR | One connected dominating set for all sources, with backups that wait. | No elected backups and no retransmission along adjacencies: any node can be a backup, on the evidence of the copies that it heard. The wait is 10-30 ms. |
| BATMAN | A flood that accumulates path cost gives each node a next hop to its origin. Link sensing is separate from flooding. | Only command and live sources flood. Every node doing so is quadratic. |

## Election

The first version (hysteresis between costs 28 and 48) gave 451 relays, 449 forwards and 87 backups for a flood, 0.07
devices missed, and a p99 of 57 ms. Its fault was churn, and each change costs about five link-state records.

| Resign at / join above | Relays | Changes a second | Records a second | Backups |
|---|---|---|---|---|
| 28 / 48 | 451 | 44 | 263 | 87 |
| 28 / 64 | 446 | 28 | 211 | 89 |
| 28 / 96 | 434 | 28 | 213 | 89 |
| 16 / 64 | 453 | 17 | 178 | 68 |
| **16 / 96** | 435 | 15 | 167 | 66 |

## Backups

The first rule counted copies: a neighbor within range of two senders was taken as reached. With video in the tunnel,
5 of 328 floods died there. A cut-out of the tunnel (243 devices, one feed, busiest radio 37%, 2,849 floods) compared
rules that estimate the chance of a miss from link costs:

| Rule | Floods that missed over 20 devices | Backups a flood |
|---|---|---|
| Only "I heard a single copy" | 279 | 8 |
| Miss chance over 5%, collision loss = load / 2 | 10 | 25 |
| The same with twice the wait | 8 | 24 |
| The same, and 0.5% where a relay heard under four senders | 2 | 40 |
| Over 2.5% | 2 | 32 |
| **Over 5%, collision loss = load** (later capped at 0.3) | 1 | 34 |

With the busiest radio at 52-54%, two seeds lost 1 and 1 floods at a 5% threshold, and 10 and 6 at 10%. The lower
threshold costs about 25 more backups on the idle venue. With weak links between relays also watched, a flood takes
447 forwards and 102 backups, misses 0.07 devices, and has a p99 of 69 ms (97 floods, final code). That misses the aim
of 500; we kept the reliability. Charging backups more under load, which the surge needed, raised the tunnel's losses
to 1 and 5 floods at 56% busy.

**Wrong guess:** that suppression by overhearing would limit backups. At 333 floods a second they collided, which
called for more:

| 333 floods a second | Backups a flood | Mean airtime | Devices missed a flood | p99 |
|---|---|---|---|---|
| No limit | 1,620 | 44% | 212 | 837 ms |
| Budget, no batching wait | 46 | 13.5% | 83 | 58 ms |
| Budget, 8 ms wait | 44 | 10.1% | 78 | 215 ms |
| Budget, 20 ms wait | 45 | 9.4% | 78 | 355 ms |
| **Budget with a reserve for stalled floods, 6 ms wait** | 48 | 11.1% | 50 | 147 ms |

In such a storm 2% of receptions are still lost, mostly as whole areas behind one lost datagram. The next thing to
try is a digest of recent flood keys among relays.

A hop-limited flood drew about 40 backups at its edge, where copies are few by design, so non-relays now send none in
the last three hops.
