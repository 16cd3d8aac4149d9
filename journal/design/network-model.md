# The network model: exact and cheap

**Problem.** One engine has to serve a 10,000-device simulation and keep real time for 2,462 processes, at 25,000 to 70,000
transmissions a second with about 40 hearers each, and agree with ns-3 within 5%.

## Decisions

- **Same-slot collisions come from a detection delay.** Slot boundaries differ between radios, because each counts from its own last
  busy period, so "the same slot" needs a definition. Neighbors sense a frame 4 us after it starts, and its outcome is decided 4 us after
  it ends. That makes a window of 9 us, costs a third event for each frame, and needs no special state. The alternative on paper, marking
  neighbors busy at once and letting those with a due counter commit anyway, makes the result depend on the order in which a driver queues
  two frames at one instant.
- **Lazy backoff.** Counters are brought up to date only when an idle period ends, and only on radios that have one running. A busy
  channel does not move a waiting radio's event: the event finds out that it is early.
- **Shadowing without shared pair state.** Each end of a pair keeps one long and advances it when it transmits. The draws are hashes of
  the pair and the time of the last change, so the two copies agree, and a reception touches no third cache line. Replaying each pair from
  time 0 was rejected on paper: a week-long test would replay 100,000 periods whenever a pair came into range.
- **Verlet lists** with a 3 m margin, and a link table for each sender that lasts until the next 20 ms position step, shadow change or fault.

Where the specification is silent, the choice is the harder one: a frame that is sensed but not decodable causes EIFS, frames
interfere across a partition, and radios that are off do not lower the mean airtime.

## Calibration

The first version met 171 of the 172 rows that use the model's queue, with nothing tuned. Apart from two near-zero rows (0.028 against
0.026 Mbps), the worst of them is 3.2% off.

The other row is `e_unicast_chain_delayed`, 4 hops, 4 Mbps offered, median latency: ns-3 15.8 ms, model 21.1 ms (seeds 1 to 3). The chain
carries 4.19 Mbps, so it runs at 95% load, where queueing delay is very sensitive to the arrivals drawn. Over 60 seeds the model gives 12.9
to 40.6 ms, with quartiles 15.6, 18.6 and 22.2 and a mean of 19.6. ns-3's three seeds (13.9 to 19.5) fit that distribution, but three samples cannot
exclude a bias of 20% either. Goodput and delivery of the same case, and the saturated case next to it, are within the limit.

## Speed

Pemberton, patrolling, 40,000 broadcasts and 1.1 million receptions a simulated second, one thread of a shared AMD EPYC, wall-clock
time: 86 to 101 ms for each simulated second, of which 12 to 16 ms is the ten component searches. The longest single step is a rebuild
of the Verlet lists, 1.5 to 2.7 ms. The protocol took about 3 s for each simulated second of `match-night.yaml` at the time, so the engine was
left there, apart from two changes for the real-time arbiter (real-time-emulator.md).
