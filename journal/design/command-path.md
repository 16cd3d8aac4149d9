# The path to command

All figures are simulated. "East" is `fight.yaml` cut down to 891 devices. "Cold starts" turns its camera on eight times, with screens asking
at the same instant, 23 hops away.

## Problem

Screens are 29% of the viewers and the farthest, so they set the join p99. Some link of a 23-hop path is shadowed a third of the time. In a
tree, the child below the shadow notices only when the next frame is overdue, 200 ms later. So the sender has to drive this path.

## From BATMAN

Command is an originator, and a node keeps only its neighbors' costs to it. A sequence number proves that the path exists. The number rides
on beacons and is not flooded, and screens share it by taking the maximum, so there is no leader.

## Custody transfer

| Version (cold starts, seeds 1 and 2) | Join p50, ms | Join max, ms | Timeouts or failed hops |
|---|---|---|---|
| One next hop, overheard forwarding as the acknowledgement | 146, 141 | 222, 230 | 194, 184 |
| Slotted claims, 1 candidate | 168, 177 | 213, 219 | 641, 617 |
| 2 candidates | 133, 126 | 182, 178 | 107, 99 |
| **3 candidates** | 132, 133 | 192, 166 | 67, 63 |
| 4 candidates | 142, 136 | 198, 163 | 96, 53 |
| 4 candidates, gradient from the best neighbor and not the mean of four | 146, 136 | 208, 166 | 133, 112 |

The first row counts abandoned hops, and the others count every unanswered offer. Traces of the first version showed why it lost: the
cheapest path is made of the long links that have been lucky (21 to 23 m at the cost of a clean link), and a lost acknowledgement started a
second copy that ran beside the first all the way. At full rate, candidates cut repairs from 6,600 to 2,700 symbols and airtime by 12%.

A hop takes about 4.2 ms: 2.5 ms for the burst, and the rest for slots and repairs. The loss-free roofline for 15 maximal hops is 65 ms.
What remains is store-and-forward (a burst at each hop, not a packet) and 23 hops, not 15.

## Three ways to lose a chunk

1. **Mutual release.** A custodian let go on hearing a neighbor of lower cost. Costs fluctuate, so two could each yield to the other, and
   screens froze for 0.4 to 1.1 s. Each handover now fixes a strictly lower cost in the chunk's record.
2. **Load in the metric.** With load added to one distance vector, a rising load made the nodes behind, whose adverts were older, look
   cheaper. One chunk wandered for 1.3 s among ten nodes beside the source. Adding load for each node also made long links look cheap. Now
   a load-free cost decides which neighbors are closer, and a loaded cost ranks them. East's freeze p99 fell from 1,311 to 200 ms.
3. **Counting to infinity.** When a footbridge's guards lost power in `festival.yaml`, costs behind it rose by one hop for each beacon, and
   screens froze for 7 s. A node whose cheaper neighbors have brought no new tick for 700 ms (now 450) now discards them for a fresher one: 1.1 to
   1.5 s. In `airport.yaml`, a guard who patrols through a wall leaves a smaller dead end, which held chunks for up to 1.4 s. Custody
   messages now carry the sender's current cost, so a chunk fills the dead end as it walks through, as in learning real-time A*.
   Together with a penalty for candidates that do not answer, that cut the freeze p99 from 2.1-3.2 s to 0.7-0.9 s in `airport.yaml`
   (4 seeds), and from 1.2-2.2 s to 0.5-0.85 s in `festival.yaml`. Doubling the penalty was no better.
   Over more seeds `festival.yaml` still froze for 0.5 to 1.3 s. A break timeout of 500 or 350 ms changed little there, and gave 0.5-0.8 s
   against 0.8-0.9 s in `airport.yaml`. A timeout near zero, set by mistake, cost a third of the enhancement layers through false breaks.

Rereading the code revealed a fourth: if every screen was down for 2 s, the restarted ones counted from zero, and guards ignored them until
the counter passed its old value. No scenario had crashed all screens, and a refusal breaks no promise. Screens now adopt any neighbor's
counter, and a guard accepts any value after 4 s without a path.

The uplink cost counted to infinity too, for 6 to 11 s after a black hole. It now carries the age of the last guard's confirmation.

The freezes that remained had other causes: see [dead-ends.md](dead-ends.md).

## Capacity at the command radios

20 base feeds from both sides, only screens watching, admission off (866 devices, one seed). The channel collapses, and none of these
moved the limit:

| Change | Live share |
|---|---|
| Reference | 0.43 |
| Overhearers of a repair request defer, as to a clear-to-send | 0.49 |
| ... and an offer before each burst, as a request-to-send, above 20% busy | 0.39 |
| ... above 5% busy | 0.39 |
| The deferral, and no wait for the chunk ahead | 0.43 |
| The deferral, and load weight 20, not 6 | 0.42 |
| The deferral, and base video in access class VI, not BE | 0.41 |
| The deferral, and a preference for reliable links | 0.43 |
| The deferral, and four candidates | 0.39 |

The request-to-send was removed. The deferral stayed: with admission on, it gave 0.90 against 0.83 here, and nothing in `capacity-12.yaml`.
Giving command-bound chunks class VI gave 0.42 and 0.40 against 0.38 and 0.40 of screen time in `capacity-24.yaml`, and was worse in
`airport.yaml` on two of three seeds, so it was dropped. What worked was [staying below the limit](command-admission.md).

## Slow hosts

With processes on many machines, a hop took about 9 ms, not 0.3 ms, and fixed timers tripled the airtime. Timers now add the measured
latency. Above a threshold, a custodian prefers long hops and adds parity, as a repair then costs more time than a burst. East with 7 ms plus 3 ms of
jitter, join max on two seeds: 1,115 and 1,277 ms with little parity; 931 and 747 with more parity and normal hops; 821 and 675 with both.

Voice from 23 hops cannot arrive there. Transit takes 23 x 10 ms, and the safe age bound adds one least one-way delay for each hop,
23 x 7 ms. Together that is 391 of the 400 ms before any bundling.

The threshold was 2 ms of extra latency, chosen for those 9 ms hops. Once [each host decided its own medium](distributed-medium.md), a hop took 2 to
3 ms, right at the threshold. East, with a camera and a talker, as means over 8 seeds (4 in the last group):

| Delay + jitter, ms | Variant | Screen join, ms | Base age p50, ms | Enhancement | Time on air, s | Voice age p50, ms |
|---|---|---|---|---|---|---|
| 0.6 + 0.6 | Normal hops | 196 | 194 | 0.85 | 29.3 | 107 |
| | Long hops and parity | 182 | 175 | 0.79 | 30.9 | 89 |
| 1 + 1 | Normal hops | 286 | 271 | 0.79 | 28.5 | 140 |
| | Long hops and parity | 227 | 223 | 0.67 | 31.3 | 129 |
| 1.5 + 1.5 | Normal hops | 382 | 356 | 0.75 | 27.6 | 182 |
| | Long hops and parity | 258 | 275 | 0.59 | 29.0 | 163 |
| | ... and pacing that allows for the latency | 320 | 279 | 0.56 | 29.4 | 163 |
| | ... and slots with half the latency | 288 | 272 | 0.57 | 32.3 | 156 |
| | ... and less parity | 336 | 274 | 0.65 | 27.5 | 158 |

The threshold is now 1 ms: from there on the mode saves a fifth of the join and of the age, for a tenth more airtime. The other three variants
gained nothing. At the model's own 0.2 ms, four scenarios' histories were unchanged byte for byte.

## Next

Duplicates still arise when two candidates cannot hear each other's claims, and run in parallel to command. Command's radios could pool
symbols over the LAN, and poll their last hop in turn.
