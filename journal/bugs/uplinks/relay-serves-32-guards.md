# A relay served only 32 guards

All figures are simulated, on the field profile.

## Problem

On an idle cell, 32 of 100 guards without radios heard an emergency call, and the others 20 to 29% of it (`uplink-listeners`).
150 viewers were live for 0.64 to 0.73 of the time (`uplink-viewers`). Nothing counted it.

`Leases.MAX_EGRESS_COUNT` and `CreditTree.MAX_LEASE_COUNT` date from when an egress was the radio, the LAN or one of a few bridges.
A guard without a radio is its own bridge, so each is an egress. The others lived on repairs.

## Fix

Both bounds are deleted, not raised. An egress is a verified neighbor and a lease expires, so the neighbor table already bounds them,
and it has a counter. `Leases` and the set of bridges are hash tables now, because a relay looks one up for each datagram.

## A second bug behind it

With the bounds gone, `uplink-viewers` still failed on seed 4 of 5: one viewer joined after 4.6 s. A trace showed that it had the stream,
from a routed reply, and no symbol for 4 s. The cell had lost its one copy of the flooded announcement. It had no
route to the camera, so the flood's sender was its only next hop, and it sent its requests to a radio that it does not have until the next flood.
`Router.findSubscriptionRoute` falls back to the relay, as packets do. The slowest join on that seed went from 4,628 to 833 ms.
A first test with two guards passed without the fix, so the test now asserts the route itself.

## The other bounds

Every constant in `core` and `node` whose name has `MAX`, `LIMIT`, `CAPACITY`, `SIZE` or `COUNT` was listed, and those that bound a number of
devices, streams or peers were read. The others bound a retry, a window or the content of one datagram.

| Bound | Value | Verdict |
|---|--:|---|
| Uplink peers of a relay, and the node's address table | 4,096 | Below a campus. Now 16,384; `neighbor_table_full_drops` counts a refusal. |
| Radio or LAN neighbors | 320 | Evicts only links that others bypass; counted. A LAN of over 320 screens and relays would lose links. |
| Tracked streams | 512 | Evicts the longest idle; `media_dropped_table_full`. |
| Pending floods, piggybacked floods, duplicate filter | 512, 128, 8,192 | Counted. |
| Watches and talkgroups of one device | 128, 256 | Refused with a reason. |
| Open emergencies and orders that overtake a backlog | 1,024 | The rest arrive in log order. |
| Selectors in a link-state record | 300 | The others see that, and select another member. |
| Relays that a site lists as off its LAN | 16 | Not a number of relays in the venue, but of those that are unreachable at once. |
| Remembered transfers of people | 4,096 | Documented, but below the staff of a campus if all of them are moved. Not changed: it is part of a stored format. |
| Unacknowledged packets and presence batches | 256, 64 | Flow control: the first are sent once, the second wait. |
| Reservations of starting feeds | 32 | Exceeds what any channel admits. |

## The main job without radios

`match-night-field` with 2,400 guards, no radios, no dead zones and cells of 100 Mbps up, 1 Gbps down and 60 ms round trip, seed 1: all promises held, 3 of 3 feeds were
served, and speech was 0.998. It showed three things.

- A relay scanned all its bridges for each probe (`joinsSites`, 24% of the whole simulation's samples) and for each digest. Both are constant time now.
- The forwarding engine and the link scheduler scanned a list with an entry for each guard, for each guard. Uplink bursts now have a table of their own.
  Simulating 3 s of speech to all 2,400 took 63 s of CPU time before and 54 s after (one run each), and the difference is the relays'. Five paired nights scored identically.
- Every join over 600 ms was of a guard that had restarted: 2.1 to 2.4 s. It waited 400 ms for a mesh path and then 1 s before its bridge joined the routes, without having a radio.
  It now waits for neither. In `uplink-restart`, the slowest join went from 1,965 ms to 787, 1,364 and 891 ms on seeds 1 to 3.

Repeated at 98f85ec9 on seed 1, without the event that caps a relay at 500 kbps, the large run held all promises and limits. It served 3 of 3 feeds with no failed viewer of 638.
The join took 68 ms at p50, 666 ms at p99 and 765 ms at most, and speech was 0.997.

The crash of one of the two relays still freezes its viewers for 0.9 to 1.2 s, and costs a talker about 0.3 s.
