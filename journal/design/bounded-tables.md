# Bounds that starved a device

## Problem

In `neighbor-table-full.yaml` a guard's only link lost the pair-hash lottery of a full table. In `battery-swap-voice.yaml` 14% of the speech was not played:
in a room of 300, beacons are seconds apart, and each echoed the first 48 waiting neighbors. We read every bound in `link` and `routing` for the same fault.

| Bound | What it could do | Now |
|---|---|---|
| 320 neighbors | Refuse an only link for good | A link that nothing bypasses displaces one that is bypassed. A newcomer proves this with its own link report, before it has an entry. If nothing is bypassed, links take 3 s turns. |
| 4,096 uplink peers | Refuse a guard for good | Peers take turns, and bridges stay. |
| 48 echoes a beacon | Always serve the same neighbors first | 64, longest wait first. A talker, or a device without another link, is answered at once. |
| A report in every third beacon | Leave an only link unusable for 12 s in a crowd | Such a link's change puts a report in the next beacon. |
| 300 selectors in a record | Never advertise the rest | They see the full record, and select another member or become one. |
| 32 members in a record | Omit an essential link | Essential links go first, and a full record contradicts no other. |
| 12 recorded senders of a flood | Stop backups for a device outside the crowd | The limit applies only to devices with many neighbors. |
| 16 copies in the flood gradient | Keep the first, which fading brings from afar | It keeps the cheapest. |
| 8,192 keys in the duplicate filter | Let other traffic exclude alerts | Alerts have a reserve of the same size. |
| 256 unacknowledged packets | Let bulk traffic exclude signals | Further packets are sent without a timeout. |
| 512 pending floods; 64 recent local floods; the link-state outbox | Nothing lasting: entries leave within a second, or the most overdue goes first | Unchanged. |

## Options that we rejected

A table of 1,024 would have passed the scenario, but only moves the limit, and its report does not fit in a datagram. More echoes in each beacon alone
cannot work: 280 restarts need about 0.6 s of airtime in echoes, which is 10 s at the beacon budget. Only the few links that carry something are urgent.

**Wrong guess:** that three dropped datagrams in a row identify a working link. Under load on the field profile, lucky distant links met that 1,912 times in
15 s on 400 devices. With five, and entries that last longer, it is about 200.

The unit test with 30 only links found two more faults than the scenario with one. A leaf did not know the hub's beacon interval, so an urgent echo now carries
a bare beacon. And a leaf that the hub had verified first waited 6 s for its reply.

Both scenarios pass seeds 1 to 10 (simulated, at 7d267d9): the slowest alert takes 115 ms, and every voice frame is played.
