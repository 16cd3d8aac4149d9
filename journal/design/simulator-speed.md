# Simulator speed

Goal: `match-night.yaml` (2,462 devices, 75 simulated seconds with the warm-up) in under 60 s of wall time, and 10,000
devices in under 16 GB. All times here are wall-clock times on a 32-core virtual AMD EPYC with OpenJDK 17, for the whole
command. Each is a single run on an otherwise idle machine, unless it says otherwise.

## The problem

On one thread the scenario took 233 s. A JFR profile (on a loaded machine) put 73% in delivering datagrams to nodes, 21% in
node timers and 4% in the radio model; garbage collection paused for under 1%. The hottest lines were each the first read
of an object: the device, the neighbor table, a handler's state. The live heap was 600 MB, and each delivery goes to a
node that has not run for milliseconds, so the run is bound by cache misses. No line had over 5%, so no local fix could
give the factor of four.

## Options

| Option | Result |
|---|---|
| Decode each transmission once, and share it between receivers | In the first version. |
| Write and check the history on a second thread | In the first version; not measured by itself. |
| Threads that share decoded objects | Not built. Datagrams, signatures and rosters cache lazily, so every such cache in the core would have to be thread-safe, forever, for the simulator's sake. |
| Shards by region | Not built. A fight, or the front of a flood, would be one shard's work. |
| Shards by interleaved device index, sharing nothing | Chosen. |

No node can affect another within the 0.2 ms processing delay. So the shards run a 0.2 ms window concurrently, and one
thread then applies their transmissions and history lines in the order of time and device ID. Each shard has its own
decoded datagrams and roster, which removes data races by construction, and costs one decryption for each shard.

| Threads | 1 | 4 | 8 | 12 | 16 | 24 |
|---|---|---|---|---|---|---|
| Wall time, s | 233 | 83 | 82 | 69, 66 | 66 | 66 |
| CPU time, s | 288 | 375 | 673 | 836, 784 | 1,028 | 1,470 |

All seven histories had the same MD5 sum. Four threads give most of the gain for 30% more CPU. That 8 were no faster than 4
is unexplained; it was the machine's first run.

The price is one change to the device model: a node reads its queue length and busy time as of the start of the window,
up to 0.2 ms late. The network itself still runs at exact times. Stale signals can only be a disadvantage to a node, and
one thread uses the same windows, so there is one model.

A wrong first design ended each window at the next harness task. The progress printer is such a task, so `sim` and `chaos`
would have given different histories for one scenario. Windows are now on a fixed grid.

## What limits it now

With 12 threads, the main thread spent 38% waiting for the slowest shard, 18% decrypting, 28% in nodes and 14% in the serial
network. Garbage collection paused for 3.4 s. Separating the barrier's counters by a cache line, skipping the shards' next-event
query in busy periods, and using all cores for garbage collection gave 62 and 67 s with 16 threads, against 66 s before.
That is within the noise, and the protocol changed in between.

**The goal is missed by 2 to 7 s on 32 cores.** A 2-core machine uses one thread, and so needs about four minutes.

Next: decrypt each transmission once, a window before its delivery, and give the shards the plaintext (up to 18%); and
overlap the serial network with the next window by halving the window (up to 14%).

## 10,000 devices

`field-10000.yaml` (37 simulated seconds) took 102 s with 16 threads, and its peak resident size was 13.1 GiB under the
launcher's 14 GiB heap limit. On one thread, on a loaded machine, it took 519 s, and 3.7 GiB of heap was in use after the
last collection.

## Version 0.4.0

Goals: `match-night.yaml` on two threads in half of 0.3.0's time, and `match-night-field.yaml` within twice the ideal profile's.

**The first goal is missed: the wall time did not change.** Three alternating runs each, on an idle 32-core EPYC. The protocol also
grew between the commits, so this does not isolate the simulator.

| `match-night.yaml`, two threads | Wall time, s | CPU time, s |
|---|---|---|
| 0.3.0 (d3fc5fa) | 159, 133, 130 | 383, 337, 329 |
| 6f854d1 | 135, 131, 137 | 286, 278, 291 |

The second held in one pair of concurrent runs of 6ec9d7b on a loaded Xeon: 379 s against 202 s of wall time, and 609 s against 385 s
of CPU time. Their peak resident sizes were 2.5 and 2.1 GiB. All figures below are single runs on that machine.

The suspected causes were small. With two threads, decrypting twice was 2% of the CPU time, and spinning 9%. The nodes take over 90% of
one thread, in a flat profile: `NeighborTable.findOrAdd` 4.6%, interface dispatch 4.0%, the stream lookup 3.0%, `DeviceIndex` 2.6%, and
all sealing and opening 8%. The time follows the number of receptions, so the remaining lever is fewer frames, or more threads.

| Change | Result |
|---|---|
| Less inlining, and a 256 MB young generation | Kept. The JIT compiler had used more CPU time than a small run. `sector.yaml`: 62 to 33 s of CPU time, and 1.4 to 0.5 GB. `overload-field.yaml`: 31 to 12 s. Wall time is the same; warm code is about 3% slower. |
| Two collector threads instead of 23 | Kept. `sector-field.yaml`: 132 to 66 s of CPU time. |
| A young generation of 512 MB | Kept. With `AlwaysTenure`, which was not kept, the whole venue took 4% less CPU time and 0.2 GB more. |
| Only the C1 compiler | Least CPU time for a 7 s run (6.8 s), but `sector.yaml` took 26% longer. |
| Shards share each plaintext | Kept. With six threads, opening fell from 7.4% to 4.5% of the CPU time. Shards that reach a datagram together still both decrypt it. |
| Workers park after 0.2 ms, and the caller takes unstarted shards | Kept, so that a worker without a core cannot stall a round. Not measured by itself. Six threads still spin for 17% of their CPU time. |
| Loading 27 classes of a node's objects before each delivery, so that their cache misses overlap | 5% to 6% faster. Rejected: it needs reflection and a list of the core's classes. The guess was 30%. |
| Running all receivers of a field datagram in a row, ahead of the window | Not built. Removing the jitter, which gives that order, gained only 7%. |
| The serial collector | 2% slower. |

10,000 devices with IDs spread up to 65,000 ran 11 simulated seconds and one alert with 1.6 GB of heap in use, on one thread.
