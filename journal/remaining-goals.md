# Limits and goals that are still missed

[performance.md](../docs/performance.md) has the figures. This entry says what limits each one, what was tried, and what to try next.

| Miss | What limits it | Tried | Next |
|---|---|---|---|
| Collapse with a wide sense range, and in random load sweeps | The capacity estimate is too high where most sensed frames cannot be decoded. The sweeps' failures are not traced. | [capacity-estimate.md](capacity-estimate.md) | Lower the estimate on viewers' base loss, and below its present floor. |
| `capacity-12` against `capacity-24` | One admission share serves both badly: 0.75 refuses the twelfth feed on 4 of 5 seeds, and 0.85 collapses `capacity-24` on 2 of 5. It is 0.8. | [allocator.md](allocator.md) | Termination that converges, so that a wrong admission costs one feed. |
| Feeds served with weak cells | The count fell from 20-23 during the later tree and custody changes. Which one did it is not traced. | The transit reserve and the admission share do not restore it. | Bisect from c9ba484. |
| The worst talker on the harsh radio; freezes in `festival` | Long paths, and the detour after a crash | [custody-on-a-fading-radio.md](custody-on-a-fading-radio.md) | Symbols pooled among command's radios |
| A surge on the harsh radio | Routed bulk traffic has no airtime grant. | [unicast-under-load.md](unicast-under-load.md) | Grant it last. |
| Feeds return slowly after command was cut off (`CommandPathTest`) | Retries towards the missing screen read as overload, so 4 of 7 feeds are refused for 3.6 s or more. 0.3.0 passed this test. | No delay samples after 5 or 8 claim timeouts in a row: no change. Clearing the hold when command's demand returns: all 7 within 3.7 s, still too slow. | Stop pushing once the gradient is stale. |
| Alerts over 5 s | Congested relays, for the seeds that were traced | [choked-islands.md](choked-islands.md) | One congestion controller for each relay |
| Join p99 and enhancement | See below. | [distant-viewers.md](distant-viewers.md), [allocator.md](allocator.md) | Forwarding credits; scheduling of hidden forwarders |
| Joins with real processes | Shared cores and disks, and each hop's transit | [node-latency.md](node-latency.md) | A run of the whole venue |
| Restarts in `run` take over 10 s | A restarted JVM does the whole warm-up before it boots. | | Start the JVM during the downtime. |
| The simulator's speed | Cache misses for each delivered frame | [simulator-speed.md](simulator-speed.md) | Prefetching the receivers' state |

## The join's roofline on the field profile

A 15 kB keyframe is 12 symbols of about 0.6 ms. In 3-symbol chunks, a loss-free hop takes 1.8 ms of airtime and about 1.5 ms in the hosts. Over 23 hops the first chunk
needs 76 ms, and the other three, each three hops behind, 30 ms more: about 105 ms. A mid-stream join adds its request (about 35 ms) and up to one frame interval (33 ms).
So 250 ms is physically possible, but leaves 75 to 145 ms for every repair on 23 fading hops.
