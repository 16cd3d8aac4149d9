# Deciding the medium on every host

Figures are wall-clock time unless they say virtual. "Hosts" are 8-core AMD EPYC virtual machines whose speeds differ by up to 2x, joined by a
tunnelled network.

## Problem

With [one arbiter](real-time-emulator.md), each radio hop crossed the hosts' network twice and waited for two 3 ms batches: 9 ms in all. Voice from 23
hops could not arrive, and `match-night.yaml` missed three limits and the 5 ms lag. The batches could not shrink, because one machine's packet
rate was the limit.

**Roofline.** An echo test between four hosts gave a median round trip of 1.1 to 2.6 ms at 1,000 to 3,300 messages a second, the same for TCP and UDP.
A host holds about 45 devices, which is one radio neighborhood, so nearly every hop changes host. The floor is one transit, about 1 ms a hop.

## Options

| Option | Delay for a hop | Verdict |
|---|---|---|
| One arbiter, with payloads sent directly between hosts | Two transits and two batches, as before | Not built. The limit was packets, not bytes. |
| The whole model on every host, in lockstep | The slowest host's worst transit, tens of ms | Not built. It also needs all-to-all traffic. |
| A frame is forwarded once its own host has let it on the air, and contends again | One transit and a second channel access | Not built. Frames would arrive already serialized, and collide less than they should. |
| **A frame is forwarded when its node sends it, and each host runs the model for its surroundings** | One transit | Built. |

Exact carrier sense across hosts is impossible, since a frame lasts 0.5 ms and a transit 1 ms. What can be kept is the process: every host sees
the same senders offer the same frames, each stream shifted by its transit, and lets them contend and collide in the unchanged model.

- **Two rings.** A host within sense range of a sender gets the datagram at once. A host within twice that range gets only its size, in 10 ms
  batches, because such a frame delays the senders that its devices hear.
- **Shared randomness.** Positions, shadowing and one-way links are functions of the seed and the time, so the hosts agree on them. Shadowing
  is drawn when a pair enters a neighbor list, so every host has to evaluate positions at every step, with or without traffic.
- **Cells** are queues that all guards share, so the first host decides them.

## Is it easier than the model?

| Check | Hosts | One model | Difference |
|---|---|---|---|
| Virtual time, 200 radios on 12 hosts, 5 broadcasts a second each | 76,845 | 77,025 | -0.2% |
| 40 a second | 459,955 | 461,665 | -0.4% |
| 150 a second, saturated | 415,445 | 413,553 | +0.5% |
| 40 a second, 40 m sense range | 365,930 | 367,366 | -0.4% |
| 20 unicasts a second | 15,062 | 15,005 | +0.4% |
| 100 unicasts a second | 21,015 | 21,146 | -0.6% |
| `sector.yaml`, 6 hosts, three runs | 5.15 to 5.29 million | 5.20 to 5.33 million | -0.7 to -0.9% |
| `match-night.yaml`, 56 hosts, three runs | 53.5 to 55.9 million | 54.0 to 56.6 million | -0.9 to -1.4% |

The table counts receptions. The first six rows are `NetworkReplicaTest`, with a 0.5 ms tick. For the others, the first host replays every frame at
its true send time in one model, which every run now does and prints. The hosts deliver slightly less. So the single arbiter has no advantage
that would justify a switch, and on one host the two designs are the same.

## What each change gained

`match-night.yaml` on 56 hosts and a first host; one run for each row, so small differences are noise.

| Run | Lag p50 / p99, ms | Transit p50 / p99, ms | Freeze p99, ms | Voice, all / worst | Join p99, ms |
|---|---|---|---|---|---|
| One arbiter (46 hosts, an earlier core) | 2.9 / 8.8 | | 1,208 | 0.86 / 0 | 760 |
| A model on each host | 0.8 / 5.6 | 1.8 / 7.7 | 463 | 0.996 / 0.88 | 582 |
| ... with the nodes in `SCHED_IDLE`, not at nice 10 | 0.7 / 3.8 | 1.7 / 7.1 | 735 | 0.999 / 0.84 | 547 |
| ... with two distributors on each host instead | 0.7 / 4.3 | 1.6 / 6.1 | 358 | 1.000 / 0.96 | 479 |

`SCHED_IDLE` lowered the lag by starving the nodes (talk grant p99 250 ms, against 143), so it was dropped.

**Neighbor lists.** Rebuilding all of them stalled each host's model for 5 to 6 ms, 63 times a minute: 0.6% of the time, which is most of what a
p99 allows. A rebuild now records only the positions, and the lists follow in slices. No update takes over 1 ms, and the simulated history of
`sector.yaml` is unchanged byte for byte.

**Tick.** `sector.yaml` on 6 hosts, alternately, three runs each:

| Tick | Transit p50, ms | Lag p99, ms | Node CPU, mean |
|---|---|---|---|
| 0.5 ms | 1.6, 1.5, 1.4 | 3.0, 2.7, 2.4 | 7.5%, 7.1%, 7.1% |
| **0.25 ms** | 1.3, 1.3, 1.2 | 2.5, 2.9, 2.3 | 7.4%, 7.3%, 7.2% |

I expected the longer tick to save the nodes' CPU through fewer wake-ups. It does not, even at 1 ms (8.4% against 8.5% in an earlier pair).

## Repeated runs

`match-night.yaml` on 64 hosts and a first host, seeds 1 to 3, on three separate sets of machines. The cores differ only in small changes to alerts. All nine runs
pass, and each set also held the promises with a host destroyed.

| Commit | Lag p99, ms | Join p99, ms | Freeze p99, ms | Worst talker |
|---|---|---|---|---|
| 33237c3 | 4.5, 3.1, 3.3 | 397, 346, 393 | 481, 376, 363 | 0.98, 0.98, 1.00 |
| 8341c15 | 3.3, 3.3, 3.5 | 325, 404, 364 | 383, 418, 291 | 0.97, 0.99, 1.00 |
| 26599df | 4.5, 3.9, 3.7 | 460, 564, 382 | 740, 355, 336 | 0.97, 1.00, 0.99 |

The lag has little margin: one slow machine, at 36 ms by itself, took the first run to 4.5 ms. To try next for the join: time a keyframe inside each node on
the path, to separate the transit from cold code and from waiting for a core.

## Faults that these runs found

- Staggered restarts suspended a camera: [media-preemption.md](media-preemption.md).
- One of 192 restarted nodes could not listen on its API port again. The port was free while the node was down, and the likely taker is the
  warm-up of a restarting JVM, which binds port 0. The launcher now holds each port for the whole run.
- With direct links, history no longer shares a stream with the datagrams. Every event that can cause another host's event is therefore sent before
  its request reaches the node. A host that dies in the millisecond between could still leave a shown frame without its capture.
