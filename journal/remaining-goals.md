# Goals that are still missed

[performance.md](../docs/performance.md) has the figures. This entry says what limits each goal, what was tried, and what to try next.

| Goal | What limits it | Tried | Next |
|---|---|---|---|
| 24 incidents | Paths to command cross other incidents' trees at 50-65% busy, and about 10 feeds arrive. | Request-to-send, load weights, access classes, a reserve for feeds in transit: [command-path.md](command-path.md), [command-admission.md](command-admission.md). | Forwarders that send part of each chunk; polling by the command radios. |
| Enhancement with a 40 m sense range, 0.3 | Layer 1 alone is a third of the enhancement frames, and it takes the busiest radio near the ceiling, so it is on only part of the time. | Predicting a layer's load ended the oscillation (live share 0.968 to 1.000). | A smaller tree. |
| Join p99 of 250 ms with real processes | Each hop costs about 2.5 ms more than in the model, and the nodes share cores: [distributed-medium.md](distributed-medium.md). | A model on each host (760 to 325-564 ms); long hops and parity on slow hosts. | Forward symbols before the whole chunk has arrived. |
| Base 0.65 and enhancement 0.3 in the overload scenarios | See [shedding.md](shedding.md). | | |
| Freezes under 500 ms in `festival.yaml`, `airport.yaml` and `surge.yaml`, on some seeds | The detour around a broken path is slow: [dead-ends.md](dead-ends.md). | Following command's flood, and resending overdue chunks (1.2 s to 0.5 s). | More candidates on the detour. |
| Joins in mid-stream, in a crush or as a forwarder dies, 250 ms | A request, the camera's next frame and a keyframe must each cross the mesh, and keyframes are at least 300 ms apart. The slowest joins were not broken down further. | Asking at once when no usable keyframe is advertised. | Send the first keyframe after a quiet period without the spacing. |
| Idle airtime at 10,000 devices, 3% | It is 3.04%. | See [link-state-and-unicast.md](link-state-and-unicast.md). | |
| No allocation for each forwarded packet; a node under 1% of a core idle | One wake-up for each datagram, and decoded messages: [node-cost.md](node-cost.md). | Batching idle wake-ups, which costs latency; other ciphers, which gain nothing. | Pooled symbols. |
| `match-night.yaml` simulated in 60 s | Cache misses for each delivered beacon: [simulator-speed.md](simulator-speed.md). | Threads. | Prefetching the receivers' state. |

## Where a join's time goes

For a screen that asks as the camera starts, 23 hops away (simulated, read from one trace of an earlier build):

| Part | Time |
|---|---|
| The request | 0: the camera sends before anyone asks |
| Waiting for the keyframe | 7 ms, in which the camera listens for others |
| The first chunk's 23 hops, without repair | about 70 ms |
| Its later slots and repairs | about 15 ms |
| The keyframe's other chunks, three hops apart and with their own repairs | about 40 ms |
