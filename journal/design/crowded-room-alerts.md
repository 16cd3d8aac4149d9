# A roll call in one room

All times are simulated. Links and media changed during this work, so compare figures only within a table.

In `muster-roll-call.yaml`, 0.3.0 took 14.5 s, and 14,111 of 15,752 fetches timed out. I first blamed repair. But the run is bistable: after an unrelated change,
seeds 1 to 3 passed. With `spread_s: 0.3` it collapsed on every seed tried, and a count of messages by type showed the trigger: 11,872 receipt requests for 300 alerts.
An alert cost one flood and six unicasts, and the radio repeats a colliding unicast seven times. The collisions destroyed the floods, so most records had one holder,
and 300 nodes then fetched them one at a time. Collisions also read as a saturated channel, which moved alerts to the access class with four backoff slots.

Longest reach with `spread_s: 0.3`, seeds 2 and 3, cumulative:

| Step | ms |
|---|---|
| Start | 8,467, never |
| Spread first requests in a storm; broadcast receipts for many senders; the repair changes below | 8,259, 8,588 |
| Spread retries; pass on a record that came in a request | 6,654, 8,261 |
| Broadcast the request, which also repeats the flood | 5,173, 4,784 |
| Detect contention by a busy share over 0.7 (rejected) | 3,911, 5,191 |
| Assume contention with over 100 neighbors | 2,210, 2,358 |

The last step mattered most: the first collisions come within milliseconds, and destroy the evidence that would reveal the storm. Its price is that a lone
alert in a room of 300 is reported saved up to 0.9 s later. Its flood does not wait.

Each mechanism removed by itself, on a later link layer, seeds 1 and 2:

| Removed | Longest reach, ms | Fetches | Summaries |
|---|---|---|---|
| Nothing | 2,013, 2,346 | 265, 79 | 89, 399 |
| Broadcast requests and receipts | 6,539, 4,947 | 2,013, 285 | 925, 992 |
| The spread of requests | 3,484, 4,039 | 600, 1,242 | 359, 798 |
| Broadcasting a record that two neighbors fetch, and spreading first fetches | 2,261, 3,259 | 1,195, 557 | 33, 106 |
| Skipping a summary that later records may explain | 2,857, 3,425 | 294, 62 | 1,137, 1,147 |
| A backoff limit that grows with the neighbors | 2,615, 2,836 | 275, 34 | 168, 184 |
| Passing on a record that came in a request | 2,851, 2,467 | 402, 174 | 58, 87 |

A spread of 3 ms for each neighbor doubled the saved p99 of a crush in an ordinary stand (480 and 550 ms, against 218 and 249 without one). It is now quadratic.
Skipping every such summary starved two merging partitions under a steady flow of alerts, so only every second one may be skipped. Suppressing a
rebroadcast that another backbone member had made gained nothing, and was removed.

On ff9643e, the original scenario's longest reach is 155 to 221 ms on seeds 1 to 10, with at most one fetch.
