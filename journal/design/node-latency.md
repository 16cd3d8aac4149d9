# Why processes are slower than the simulator, and idle CPU

**Problem.** On one machine, `run` of `sector.yaml` had joins and alerts 2 to 3 times slower than `sim`, for no known reason. An idle node took 1.9% of a
core, against a goal of 1%.

**Result.** Cold code was about half of the gap in the median alert, and is removed. The rest comes from 245 nodes sharing 32 cores and one disk. The
simulator is still not within 25%. Idle CPU is halved, and is at about its goal.

Timings are wall-clock, on an otherwise idle 32-core AMD EPYC virtual machine, for `sector.yaml` cut to its first 10 s (6 s in the traces): nine alerts and
the fight, without faults. CPU times are from `schedstat` on a shared Xeon at load averages of 25 to 115.

## Trace of an alert

A temporary build recorded the start and duration of each request, signature, sync and event in every process, on the host's monotonic clock. Median / p95
over the nodes, in ms, with the new warm-up, in one of two runs:

| Stage | First alert | Second alert | Alert that starts the fight |
|---|---|---|---|
| From the request to arrival | 14 / 23 | 13 / 28 | 31 / 67 |
| Signature check | 0.2 / 1 | 0.3 / 2 | 0.3 / 2 |
| Until the storage thread runs | 0.9 / 4 | 1.9 / 9 | 4.5 / 25 |
| Sync of the log | 43 / 51 | 2.7 / 9 | 3.4 / 17 |
| Sync of the mirror, and three wake-ups | 39 / 48 | 6.5 / 16 | 11 / 44 |
| Event to the client | 0.5 / 3 | 0.5 / 6 | 0.4 / 9 |
| Total | 97 / 108 | 31 / 47 | 69 / 104 |

The simulated median is 18 to 22 ms. The mesh itself is as fast as simulated until the fight starts; then every handover between threads waits for a core.
The first alert makes 245 nodes create two files each on one disk, which no handheld shares.

## Cold code

The warm-up loaded the classes, but sent 10 alerts and 100 frames, and the JVM compiles a method after about 256 calls. So the first incident ran
interpreted, and then every node compiled the same methods at once. The warm-up now delivers 280 alerts, sends 300 frames of each medium and joins 20 times.
Three alternating runs each:

| | Join p99 | Alert reach, p50 | Alert reach, p99 | Node CPU | Node PSS |
|---|---|---|---|---|---|
| Before (ecba2e2) | 156, 148, 154 | 60, 65, 60 | 132, 141, 122 | 6.7% | 48 MB |
| After (ee31084) | 159, 117, 120 | 42, 41, 40 | 119, 125, 105 | 6.0% | 53 MB |
| Simulated | 79 | 21 | 67 | | |
| Simulated, 0.6 + 0.5 ms a hop | 105 | 24 | 71 | | |

Each part by itself, in ms of CPU time for each of 58 nodes, idle time subtracted, in single runs:

| Cumulative | Four alerts: event loop + compiler | 2 s of video: event loop + compiler | Methods discarded |
|---|---|---|---|
| Before | 12 + 8.8 | 93 + 28 | |
| Longer warm-up | 11 + 0.9 | 119 + 17 | 123 |
| Drivers loaded before it | 12 + 1.8 | 94 + 11 | 24 |

So the measurable gain is in the compiler's time, not the interpreter's as I had expected. The last row matters only in `run`: loading a second implementation of
`Host` and `Storage` at power-on discarded the code that had inlined the first.

A class-loading log later showed that the new footage store cost a camera 7 to 14 ms at its first frame, and up to 50 ms for locale data at its first clip.
The warm-up now includes it. That gain was not timed by itself.

**Cost.** The start takes 4.0 s of CPU time instead of 2.0 s in `run`, so a sector starts 15 s later and a restart takes longer. With both compilers it is
8.6 s instead of 5.5 s, and 84 instead of 77 MB stay resident, which misses the old goal of 80 MB. A real node serves requests meanwhile.

## Against release 0.3.0

Commit 7b30908 also has the new media path and a second sync for each alert. Three alternating runs each, then the simulator with 0.6 + 0.5 ms a hop:

| | Join p99 | Alert reach, p50 | Alert reach, p99 | Video age, p50 | Node CPU |
|---|---|---|---|---|---|
| 0.3.0 | 174, 151, 161 | 74, 49, 50 | 208, 163, 132 | 48, 37, 42 | 6.8% |
| Simulated | 101 | 20 | 44 | 35 | |
| 7b30908 | 186, 155, 194 | 54, 40, 38 | 154, 110, 116 | 104, 85, 90 | 5.3% to 5.8% |
| Simulated | 120 | 24 | 71 | 67 | |

Joins are no faster than in 0.3.0: the new media path is slower here in the simulator too. The first run of 0.3.0 was over the lag limit. An earlier series, on a
host that withheld CPU time, was over it in all six runs, with joins of 741, 1,486 and 278 ms for 0.3.0 against 540, 317 and 329.

## No gain

| Guess | Result, two runs each |
|---|---|
| `CompileThresholdScaling=0.05` instead of a longer warm-up | Much worse: slowest join 470 ms against 167 and 178, with the emulator's lag over its limit. |
| Data on tmpfs | First alert 32 and 34 ms against 49 and 96; the next two were unchanged. It hides real syncs, so it is not used. |
| Creating the log files at boot | First alert 71 and 34 ms against 98 and 128, but in one run the second rose from 31 to 53, and two runs with further changes had 69 and 106. Not kept: each boot would leave empty segments. |
| No disk snapshot at time 0 | 64 and 113 ms: within the noise. |
| Nodes at the emulator's priority | Shorter wake-ups, but the emulator lagged by over 5 ms. |
| Signatures | 0.3 ms a hop. |
| Collections | 0.75 ms at the median, and no full one during an incident. |

The profile under video is flat: decryption 19%, the selector 16%, client events 12%. To try next: sync the log and its mirror at once, which would save a
handheld one sync for each alert; and a disk for each host's nodes that is not also the system disk.

## Idle CPU

An idle node woke for each of about 90 beacons a second, and found its caches cold each time. `idle_batch_ms` avoided that by sleeping, which delayed the first
alert at every hop, and lost the arrival times from which clock bounds come.

Now the sender sets a header bit on a periodic beacon of a settled device. Early beacons, and datagrams with anything but link state beside the beacon, lack it.
Two socket filters steer those datagrams to a second socket that the selector ignores. The loop reads that socket whenever it wakes, before other input and
before its timers, and at least every 100 ms. So a node's own beacon always reflects what has arrived, and nothing that travels in periodic beacons is slower.
A reaction to a periodic beacon can be up to 100 ms later. Neither `sim` nor `run` models that; the namespace and hwsim tests run it.

`SIOCGSTAMP` gives each beacon's arrival time. That is wall-clock time, and an arrival that seems too early would understate media age. The conversion therefore
takes the latest time that any clock offset since the last batch allows.

Side by side on one bridge with 41 nodes, over 40 s, 70 s after the start:

| | Event loop | Process | Wake-ups a second |
|---|---|---|---|
| Each beacon wakes the node | 1.39%, 1.34% | 1.51%, 1.52% | 104 |
| Batched | 0.50%, 0.50% | 0.62%, 0.76% | 15 |
| Batched, C1 only | 0.56% | 0.62% | 15 |

With a roster of 2,462 the process took 0.68% and 0.72%. `NodeCostBenchmark` reads higher: 1.04%, 1.13% and 0.94%. In its last run `schedstat` gave 0.53% for
the event loop and 0.28% for the compilers, which were still at work after two minutes.

C1 alone would save 10 MB, 20 MB of peak and half of the start's CPU time. I kept C2, because earlier runs showed half as much CPU time again without it when
each datagram wakes the node. Higher C2 thresholds saved nothing, and less inlining in C1 only 2 MB.

## Restarts

Ten simultaneous restarts broke `unexpected_downtime` on `sector-field`. I first assumed that a real handheld had the same delay, but only `run` finished the
warm-up before the boot. Now the warm-up stops at power-on, which for a restart is at once, and continues between requests.

Three alternating runs each, wall-clock, on an idle 32-core AMD EPYC virtual machine, with `sector-field.yaml` cut to 29 s. The lag's p99 was 4.5 to 6.1 ms,
over its limit in five of the six.

| | From power-on to the API, ten nodes, s | Join p99, ms |
|---|---|---|
| Before (9b0b4ce) | 6.7-8.4, 5.3-6.6, 6.1-7.5 | 439, 633, 545 |
| After (edabc28) | 1.4-1.9, 1.5-2.2, 1.3-2.1 | 459, 786, 629 |

The joins are slower, probably because the ten restarted viewers, who are 6% of all, now join with cold code. They make that request about 5 s earlier.

A real node with a roster of 2,462, from launch to its reply to a first alert, in CPU time of the main thread on a loaded host:

| | Three runs, ms | Kept |
|---|---|---|
| The warm-up starts with the API | 1,161, 1,225, 1,221 | |
| It starts 2 s later | 1,184, 1,198, 1,184 | Yes. The first request takes 180 ms instead of 220, and no step blocks the catch-up. |
| And a class-data archive | 606, 619, 642 | No. It has 26 MB, fits one JVM build, and would have to be made on the device after each upgrade. It is the next thing to try. |

The systemd unit also waited 1 s before a restart, and now waits 100 ms.

## With a core for each node

If the remaining gap comes from shared cores, it must vanish on a small venue. The same six runs played ten incidents and 20 alerts on the 16 devices of `gate.yaml`,
with every device watching. The simulator had 0.6 + 0.5 ms a hop, on one seed.

| p99, ms | Join, processes | Join, simulated | Alert reach, processes | Alert reach, simulated |
|---|---|---|---|---|
| 9b0b4ce | 129, 124, 130 | 118 | 55, 96, 96 | 66 |
| edabc28 | 115, 128, 118 | 115 | 61, 191, 184 | 107 |

Joins agree within 12%. The p99 of 20 alerts is the slowest one or two, which a single lost flood decides, so these runs settle nothing for alerts.

Idle CPU was measured again with `schedstat`, 100 s after the start, among 41 nodes with a roster of 2,462: 0.80% and 0.84% of a core, of which the event loop took 0.5.
C2 thresholds of a third of the default gave 0.63% in one run, with a second more of CPU time at the start, and ten times the default gave 1.34%. Neither is kept.

## Alternating runs of three versions

Wall-clock time on one 32-core virtual machine, three runs of each commit in turn. Each pair of rows is one comparison. 7924363 is 0.4.0 before its last change to holds.

| Command | Commit | Duration, s | Join p99, ms | Enhancement | Lag p99, ms |
|---|---|---|---|---|---|
| `sim match-night.yaml` | d3fc5fa | 61, 83, 82 | 133 (simulated) | 0.81 | |
| | 7924363 | 78, 146, 99 | 150 (simulated) | 0.89 | |
| `run sector.yaml` | d3fc5fa | 88, 82, 81 | 309, 220, 262 | 0.73, 0.67, 0.81 | 3.3, 2.3, 2.1 |
| | 7924363 | 98, 94, 95 | 397, 547, 405 | 0.86, 0.86, 0.87 | 2.9, 2.3, 2.3 |
| `run sector.yaml` | 448782f | 86, 81, 81 | 282, 439, 301 | 0.53, 0.40, 0.53 | 8.7, 17.9, 12.2 |
| | 7924363 | 99, 100, 95 | 662, 615, 421 | 0.64, 0.79, 0.86 | 9.9, 4.8, 3.0 |

A lag over 5 ms invalidates a run's timings. The run of 7924363 with a lag of 9.9 ms failed, with every promise held; which limit it missed was not recorded.
With real processes, 0.4.0 joins more slowly than both older versions, and the run takes about 45% more CPU time. Restarted viewers that join on cold code are the
probable cause of the first, but neither is traced. `sim` was not timed against 448782f.
