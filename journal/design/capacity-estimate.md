# Estimating a neighborhood's capacity

All figures are simulated, on the build of the time, and compare only within a row or table.

## The signal

Hidden terminals make the mesh lose frames long before the channel is full, and the load at which they do depends on the radio. So no
fixed utilization limit is right. The estimator instead steers by the delay of base video and voice at each hop, which every burst reports and
every neighbor overhears. It includes queues, losses and repairs.

| Choice | Result |
|---|---|
| A target of 60 ms, not 35 | `capacity-24` served 2.0 feeds, not 3.5 (before the admission threshold) |
| A target of 24 ms | 5.5, not 2.5; the admission threshold gained more, and made it unnecessary |
| A utilization limit of 0.8 from the start | Enhancement on `sector-field` fell to 0.52: the added frames collided |

## Without interface signals

A real interface may give neither busy time nor queue length. The spacing of back-to-back frames (packet pairs) shows how much slower than nominal the
channel is. Against the simulator's true utilization, one node's estimate is unbiased, with a standard deviation of 0.15. So nodes allocate by the mean of their
neighbors' estimates, and terminate a flow only if delay or foreign traffic confirms the overload.

This is not good enough for `capacity-12-wide-sense`, where most frames that a radio defers to cannot be decoded. With signals, it served 6.5 feeds; without, 0 to 4.
With no limits and no enhancement, 8 of 8 offered feeds were served, so the scenario's limit of 5 is physically possible.

| Tried | Result |
|---|---|
| Ignore the first 0.7 of slowdown in timeouts | Worse. Ignoring all of it took base video on a cut-down venue from 0.59 to 0.32. |
| A window of 120 pairs, not 28 | Worse |
| Timeouts and backoffs 1.6 times as long above 50-70% utilization | Served 0.5, not 0.2; voice in `overload-no-signals` fell from 0.92 to 0.87. Dropped. |
| The same above 10-30% | Served 2.7, but 0 on two of three seeds. Dropped. |
| Pacing in proportion to the airtime that a jammer leaves | It starved the pinned feed. The pacer now has a floor. |
| Charging at most 3, 4 or 9 times a heard frame's airtime, not 2.2 | No difference beyond the seeds' noise in the jamming scenarios |

Next: feed the viewers' loss of base frames to the estimator. Hop delay is sampled only from chunks that arrive, so it probably understates a collapse.
[termination.md](termination.md) has the result.
