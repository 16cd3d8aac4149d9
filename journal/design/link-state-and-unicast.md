# Link state and unicast

All figures are simulated time on Pemberton, seed 1 unless noted, one run each, from a throwaway probe that sampled
the route tables of 21 nodes. The other layers changed between runs.

## Problem

Every device needs a route to every other for well under 1% of airtime, and a route has to recover within a second
when 300 guards move. Link sensing alone takes about that long, so link state cannot do it. We split the job: link
state gives a direction that is roughly right, and the data path repairs the rest.

We did not build scoping by hop limit at the origin (fisheye, HSLS), where a change waits for the next wide period
and the periods cost airtime with nothing changed. Here each relay limits the rate at which it passes on one origin's
changes. We also did not build gradients from active destinations: unicast flows are a few packets a second, so
announcing the destination costs as much as flooding the few packets that fail.

## Getting every route

| Step | Result (of 2,461 routes: mean / fewest) |
|---|---|
| Interval of 0.1 s x hops squared, records in the relays' beacons | 2,216 / 1,986, 27 s after boot. A relay's first record had no selectors yet, and the second waited up to a minute. |
| A record that names a new device does not wait | 2,449 / 2,387 at 27 s, but only 2,096 / 1,842 at 12 s |
| Updates leave the beacons | 2,428 / 2,216 at 12 s. Large beacons had stretched the relays' beacon interval. |
| Faster rotation while a neighbor knows fewer devices, and 2,500 B/s in place of 1,500 | 2,455 / 2,414 at 12 s |
| Relays advertise a weak link unless another *relay* bypasses it | Before, some nodes had no route to the 300 devices behind the tunnel, in 4 of 17 samples of a 330 s run. |
| A withdrawal keeps one link, to the selected relay | 2,461 / 2,461 |

Not announcing a departed selector, or a new link that the other end already lists, together with wider cost
hysteresis, cut new records from 167 to 94 a second. It also introduced a bug that a test found: a device that returned
to its earlier relay was never announced again.

With the surge's video on top, two runs of seed 2 still ended with a sampled node that had no route behind the tunnel,
and none after the loop fixes below. Packets without a route are flooded.

## Weak links in a cold start

On a grid of 80 x 3 guards, 8 m apart, 17 of 200 seeds flooded packets 12 s after boot, because one end had no location for
the other. In each of five traced runs, the record that named the device had stalled for 3 to 7 s between two members 22.6 m apart, a lossy link
that no other member spanned. Its broadcasts were lost there. The catch-up waits until no new device has arrived for 1 s, and compares only
device counts, which hide a gap when each side lacks other devices.

| Change (seeds 1 to 100) | Seeds with floods | Cost of the cold start |
|---|---|---|
| None | 4 | 328 kB of link state |
| The catch-up compares with the count of 0.5 to 1 s ago, and does not wait | 4 | 328 kB |
| A third broadcast after 750 ms | 6 | 382 kB |
| Both | 5 | 382 kB |
| A unicast of records that name a new device, to each member that no other member spans | 0 | 1,590 unicasts |
| **The same, only over links that cost more than 24** | 0 | 355 unicasts |
| The same, more than 48 | 2 | 191 unicasts |

On seeds 101 to 200, which we did not tune on, the chosen rule took 13 seeds with floods to 1 (seed 157, not traced). **Wrong guess:** that
one short shadow covered both broadcasts, so that a later copy or an earlier catch-up would do.

A node learns each device once, so the steady state sends nothing more. On `cold-start` (seeds 1 to 6), mean airtime over the first 20 s rose
from 1.3-1.5% to 1.7-1.8%, and floods did not fall: 0, 0, 0, 0, 28 and 0 before, and 1, 2, 31, 1, 1 and 0 after. The 31 were of one pair, whose
origin had no location for the destination. We did not trace that further.

## The surge

`surge-routes.yaml`, 3,000 probes, longest outage of any pair:

| Step | Lost | Outage |
|---|---|---|
| Hop acknowledgements, 8 recent forwarders, 5-hop local flood | 20-49 | 784-1,001 ms |
| 24 recent forwarders, 8-hop flood, and consistent link penalties | 4 | 873 ms |
| A second local flood for one destination goes venue-wide (seeds 1-3) | 1-10 | 415-797 ms |
| Three detours before a local flood, not two (seeds 1-3) | 0-6 | 448-507 ms |

Traces of the lost packets showed two causes. Neighbors disagreed about distance (9 hops against 14), because we
penalized a neighbor's advertised links that its beacon omitted, which included the LAN; packets then looped. And
the surge carries guards through a wall, so a destination 30 m from its old relay is 11 hops away.

**Collapse under video.** In `surge.yaml` (seed 3) acknowledgements came later than the fixed 30 ms. Each false timeout
forked the packet, forks turned into floods, and floods added load: 9,907 timeouts, 1,641 floods and a 1,242 ms outage.
The timeout now grows with load (1,600-2,700 timeouts on six seeds), and floods are charged more under load. A timeout
of 30 ms + 80 ms x load gave outages of 626-790 ms, because a moving forwarder tries several dead neighbors in turn.
20 ms + 60 ms x load with earlier flooding gave a median of 340 ms across pairs in place of 400. Sending probes in a
higher class gained about 100 ms on one seed, but would let them displace video, so they stay in the bulk class.

**Loops seconds after the surge.** Seed 2 then failed with 1,006 ms, 4 s after the movement had ended. Packets to
distant targets circled in the surge area and used up the flood budget. We suspected three sources of disagreement
between neighbors. We fixed the first two together, and then the third:

| Change (`surge.yaml`, seeds 2, 4, 5) | Venue-wide floods | Outage |
|---|---|---|
| Before (seed 2 only) | 136 | 1,006 ms |
| A withdrawal's link is ignored once the node has a new location, as the two formed a false path through the wall; and a link that costs four times as much is announced again | 123, 93, 52 | 656, 544, 591 ms |
| Changes within four hops are sent twice (30% more link state), and half of the venue-wide flood budget is reserved | 81, 127, 60 | 727, 635, 477 ms |

The last step is within noise on these seeds. Seeds 1, 3 and 6 then took 39, 29 and 65 floods and 469, 453 and 559 ms.
We had the reserve the wrong way round. It went to first failures of distant packets, so on a later build seed 2 denied
one destination behind a wall five escalations in a row (1,230 ms). The reserve now serves repeated failures, and the
budget is 40 floods a second in place of 20. Seeds 1 to 6 give 459, 886, 451, 817, 458 and 555 ms, so two miss the goal
of 650. We did not trace those two. A destination that confirmed each flood would remove the guess about its radius.

**Wrong guess:** that a failed next hop should be excluded. In a chain it is the only one, and a 200 ms shadow became a
600 ms outage with 12 of 60 probes lost. It now only costs more.

## Size

| Devices | Relays | Link state a relay | Mean airtime, all control traffic | Simulator heap after GC |
|---|---|---|---|---|
| 2,462, over 330 s | 433 | 700 B/s | 1.8% | 336 MB |
| 10,000, 40 to 50 s after boot | 2,018 | 2,460 B/s, the budget | 2.7% | 2.9 GB |

Both rows predate the repeat of near changes. We did not run 10,000 devices long enough to see link state fall below
its budget. Routing and the roll call took 22% of the simulator's CPU samples on the idle venue, mostly cache misses
when storing records and neighbors' statuses.

**Wrong guess:** that a budget for each relay bounds a neighborhood. On a 140-guard grid at 30% loss no link was clean,
so no relay resigned: 74 were relays, and a surge peaked at 8.4% airtime. Sharing the budget of eight relays gave 6.6%.
Letting a relay resign over links as good as its own best gave 51 relays and 5.8%.

## Roll call

Unicast batches would lose a whole subtree to one shadowed link on about a third of 20-hop paths (2% a hop), so each
hop is acknowledged. Batches and acknowledgements ride in beacons, which adds no frames. All 2,462 devices stayed in
contact in every sampled run, with a longest silence of 16 s, for 36-62 kB/s summed over the venue.
