# Unicast under load and in a surge

All figures are simulated, from `RoutingBenchmark`, seed 1 unless noted, one run each. "Before" is 8252119. The surge moves 300 of 750 Pemberton guards, with 60 pairs sending 3,300 pings.
The *harsh* radio is `{signals: false, sense_range_m: 32, base_loss: 0.05, shadow_share: 0.06}`.

## Problem

Joins, keyframe requests and demand now use the routes. On the field profile `surge-field.yaml` had an outage of 11.7 s. On the harsh radio, 300 pings a second collapsed the channel with no video at all.

## The collapse

A failed hop is retried over another neighbor. If only the acknowledgement was lost or late, the packet forks, and each copy fails again.

| Harsh radio | Delivered | Failed hops | Floods | Longest outage, ms |
|---|---|---|---|---|
| Before | 2,516 | 23,674 | 1,403 | 4,901 |
| Movement detection, and twice the detours before a flood | 2,624 | 33,259 | 1,878 | 3,630 |
| ... and a timeout of twice the slowest recent round trip | 2,828 | 19,494 | 1,173 | 2,560 |
| That, with acknowledgements in the bulk class | 1,699 | 103,294 | 7,023 | 7,133 |
| That, with four failures for a packet in place of eight | 3,199 | 6,127 | 724 | 1,178 |
| **That, with a retry budget of 3 a second for each node** | 3,267 | 2,551 | 169 | 803 |

The budget dropped only 54 packets. It removes the burst that starts the collapse. The wider contention window for acknowledgements was a wrong guess: they then wait behind failing frames.

On the field profile the same surge went from 3,022 delivered, 895 floods and 1,551 ms when idle, to 3,299, 79 and 504 ms with another 13% of load.

## Smaller steps

- **Stronger first hops under load.** On a strip at 30% busy, a cost for predicted loss cut failed hops from 481 to 124 and p99 from 217 to 172 ms, for 36% more hops. We kept 40% of that weight, and only with a signal: without one it
  cost more hops than it saved failures. A longer timeout removed no failure.
- **Both ends watch a link,** and a moving crowd repeats its recent records. Traces showed packets circling beside a wall on a link that only the departed end had advertised. The first cut forwarded hops little, and
  the second cut the longest outage from 1,138 to about 600 ms on one seed. Neither is beyond the noise between seeds.
- **Faster scope did not help.** With a tenth of the interval, floods and outages were the same on two harsh seeds, and worse on the field profile.
- **Gaps in distant link state.** With lazy records, up to 11% of packets on an idle strip were flooded, because a new member's record was still waiting for its scope interval. Each node now remembers from which neighbor a record came,
  and follows that back, as BATMAN does; first records also skip the wait. Six runs then had 2 floods in 4,290 packets.
- **Long detours were dropped as copies.** `surge-routes.yaml` missed its limit on seed 2 (1,069 ms). With more detours allowed, packets returned to a forwarder that had left their list of 24. Its duplicate key now changes
  every 24 hops. In the 750-guard surge, that took lost pings from 9 and 21 to 5 and 10 on two seeds.

## Queries

We first designed one search from each destination, to get alternative next hops. Its best hop equals that of one search from the source, so 48 destinations share one search over the backbone alone. With cold caches, 48 queries on
Pemberton take 1.3 ms of CPU time at the median and 2.1 ms at p99, on a busy 32-core machine. It was 2.3 ms before the cold start stopped leaving a withdrawal for most nodes.

## Video and pings together on the harsh radio

`surge.yaml` on the harsh radio, with 0.5 ms + 1 ms of processing, fails seeds 1 to 5 at cd0c6ea: outages of 2.7 to 4.4 s, and freezes of 6.5 to 8.7 s. The busiest radio is 70-85% busy for 4 s after the movement.
Media then refuses its only feed with `no_airtime`, and in two runs whose pings stopped at 15 s it stayed mostly off while that radio was about 10% busy.

| Variant, on 9a2fa1c | Outage p99, s | Freeze p99, s |
|---|---|---|
| Unchanged (seeds 1, 2) | 2.6, 2.4 | 8.1, 8.3 |
| No pings | | 0.5, 0.6 |
| No media | 0.5, 0.8 | |
| With signals (seeds 1-3) | 0.5, 0.9, 1.3 | 0.6, 7.5, 5.7 |
| Small bulk unicasts in the video access class | 0.6, 1.5, 1.7 | 1.3, 9.7, 9.5 |
| ... in the background class | 0.5, 3.2, 3.4 | 0.4, 6.6, 8.6 |
| Fallback budgets of 12 and 8 floods a second, and no backups for bulk floods under load (seeds 2-4) | 1.3, 0.5, 4.2 | 1.3, 0.5, 8.0 |
| The last two together | 4.8, 4.2, 3.3 | 6.4, 8.4, 6.4 |
| ... and bulk retries charged by load | 1.1, 3.1, 1.9 | 0.5, 8.2, 7.0 |

**Wrong guess:** that failing unicasts block base video in the radio's best-effort queue. No variant was kept. Routed bulk packets are outside the airtime allocator, so they outlast
base video, against the rank. The next step is to give them a grant.

### Fewer frames in place of a grant

A grant would drop pings, whose outage has a limit too. A count by message type showed nearly one hop acknowledgement for each packet, and as many flood copies. The cut below has a shorter warm-up, and is harder than the whole scenario.
Other parts of the media path changed between the rows.

| Variant | Scenario, seeds | Mean outage p99 | Mean freeze p99 | Seeds that fail |
|---|---|---|---|---|
| Unchanged | Cut, 5 | 3,111 ms | 3,708 ms | 4 |
| Under load, no acknowledgement from a neighbor that was just heard | Cut, 6 | 1,380 | 651 | 6 |
| None from one that acknowledged in the last 300 ms, and no backups of bulk floods | Cut, 6 | 1,084 | 898 | 1 |
| ... 150 ms | Cut, 6 | 2,240 | 2,207 | 4 |
| ... 350 ms, and like packets share a flood | Whole, 5 | 1,078 | 512 | 4 |
| **... 550 ms, and all hops acknowledge every third packet** | Whole, 6 | 949 | 500 | 2 |
| | Cut, 4 | 1,112 | 799 | 3 |
| ... every second packet | Whole, 6 | 837 | 649 | 1 |
| | Cut, 6 | 1,239 | 1,465 | 4 |

Every second packet passes more seeds, but video froze for 2.5 and 4.2 s in the cut, and video outranks pings. With every third, the whole scenario meets every media limit. **Its outage still misses 1 s on seeds 2 and 4** (1,123 and 1,014 ms).

## What is left

For several seconds after a surge, paths are 1.3 to 1.8 times as long as before it, and on the harsh radio up to 9% of packets still end in a flood. Most circle in a pocket beside a wall. A destination that answered a flood, and left
a route behind as in AODV, would make one flood serve a whole flow. A local flood of 8 hops also covers far more ground on a fading radio than was intended.
