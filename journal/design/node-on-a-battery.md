# A node on a battery

**Problem.** A forwarder took 19% to 21% of a core in its first incident and 8.3% later, a bystander 5.8% and an idle node 1.8%. A third of that was the JIT compiler.
The limits are 8%, 5.5%, 4% and 1.1%, and the goals 4.5%, 3.5%, 2.5% and 0.7%.

**Result.** Nodes run without the optimizing compiler (C2), with a fifth of the compile threshold and a short warm-up. On an otherwise idle machine the limits are met, the later
two without margin. **No goal is met, and on a busy machine only the first incident and idle come near their limits.** No protocol changed.

## Method

`IncidentCostBenchmark` simulates four equal incidents of 14 s in `sector-field`, and replays one device's datagrams to a `guardmesh node` process in real time. The node gets the simulated boot's entropy and
clock, so its neighbors' echoes verify it. Nothing answers what it sends. The forwarder receives 567 to 597 datagrams a second, the bystander 517 to 557 and the screen 329 to 363.

Viewers show the simulated number of frames within two. The forwarder sends a third more than it did in the simulation, and the bystander up to half more.

## Result

Wall-clock, on an otherwise idle 32-core AMD EPYC virtual machine. Three processes of each build and role ran at the same time. The old build is fb53f2fd. The new one is a45d8377 on that protocol, with 30 frames of
warm-up instead of 50. The 30 frames never led to a keyframe request, and sent fewer claims than the compile threshold.

| % of a core | Idle | Incident 1 | Incidents 2 to 4 | Their event loop |
|---|---|---|---|---|
| Forwarder, old | 2.3-2.6 | 13.0-14.0 | 5.8-8.2 | 3.8-4.1 |
| **Forwarder, new** | 0.8 | 5.4-5.6 | 4.9-5.5 | 4.5-5.2 |
| Bystander, old | 1.4-2.2 | 11.3-11.6 | 3.7-5.4 | 2.4-3.0 |
| **Bystander, new** | 0.7-0.9 | 3.7-3.8 | 3.3-4.1 | 3.0-3.9 |
| Screen, old | 2.3-2.9 | 7.1-8.0 | 5.4-9.9 | 3.0-3.5 |
| **Screen, new** | 1.0-1.1 | 4.4 | 3.7-4.4 | 3.3-4.0 |

| | Old | New |
|---|---|---|
| CPU time of the first 45 s | 10.6-11.5 s | 4.7-4.9 s |
| Resident memory; its peak | 102-106 MB; 114-122 MB | 87 MB; 87 MB |
| The forwarder's first join; its first alert, mesh and disk included | 5-7 ms; 21 ms | 4-7 ms; 20-21 ms |

The event loop is about a quarter slower without C2, which is 1% of a core in an incident and next to nothing when idle. C2 had used about 10 s more by the end of the fourth incident, so it would pay after no less than
15 minutes of video; that was not run. `GUARDMESH_JAVA_OPTS=-XX:TieredStopAtLevel=4` selects it, for a screen or relay that is busy all night. No relay was measured.
A signature check takes 165 µs instead of 132. The launcher's rule for nodes with a phone, and its inlining limits, are gone.

## Each change

The forwarder on two cores of the same kind of machine at a load average of 35 to 55, with other jobs on those cores. These are single runs, which differ by 10% and more. Rows with the same run number ran side by side.

| Run | Variant | First 45 s, CPU s | Idle, % | Incident 1, % | Later, % | First alert, join, ms |
|---|---|---|---|---|---|---|
| 1 | Old (its warm-up lasted into incident 1) | 10.3 | | 29.6 | 8.4-10.3 | -, 17 |
| 1 | C1 only (likewise) | 5.5 | | | 7.3-8.0 | -, 20 |
| 2 | C1, no warm-up | 2.7 | 1.3 | 14.0 | 7.4-8.4 | 187, 66 |
| 2 | C1, a warm-up of 3 alerts and 30 frames for each client | 3.8 | 1.2 | 9.6 | 7.4-10.3 | 47, 29 |
| 2 | The same, more inlining in C1 and 0.3 of the threshold (104 MB) | 6.7 | 1.2 | 9.7 | 6.9-8.1 | 50, 23 |
| 3 | C1 and that warm-up | 3.8 | 1.3 | 10.4 | 8.3-8.9 | 44, 29 |
| 3 | **And `CompileThresholdScaling=0.2`** | 4.0 | 1.0 | 8.2 | 6.9-9.4 | 42, 23 |
| 3 | That, with `C1MaxInlineSize=20` | 3.7 | 1.0 | 9.2 | 8.0-8.4 | 34, 25 |
| 3 | Transparent huge pages instead | 3.7 | 1.2 | 9.8 | 8.0-8.5 | 40, 29 |
| 3 | A young generation of 12 MB instead (9 MB more) | 3.6 | 1.3 | 9.8 | 7.0-9.2 | 34, 27 |
| 4 | All that was kept | 5.6 | 1.1 | 8.3 | 6.9-7.2 | 37, 9 |

- **The warm-up is still needed.** Without it, the first alert waits 140 ms more at a node.
- **`run` keeps the long warm-up** before a first boot, and the default threshold: a low one [made its joins slower](node-latency.md#no-gain).
- The heap starts at 16 MB instead of 8. Its growth had taken five full collections of 42 to 83 ms, one of them in the first incident; a run with 16 MB had none.
- `Custody.decode` cloned an enum's values and allocated a lambda, which C1 does through calls into the JVM: 1.6% of a profile.

## Fewer wake-ups gain little

The guess was that the cost follows the wake-ups. [node-on-a-battery-moderation.patch](node-on-a-battery-moderation.patch), on a45d8377, lets a busy loop read its sockets only at an interval or for a timer. In run 4, incidents 2 to 4:

| Interval | Forwarder: wake-ups a second; % | Bystander: wake-ups a second; % |
|---|---|---|
| None | 422-474; 6.9-7.2 | 345-363; 5.0-5.9 |
| 3 ms | 330-345; 6.6-7.1 | 261-284; 4.9-6.1 |
| 10 ms | 158-165; 5.8-5.9 | 116-133; 4.2-4.9 |

A third of the wake-ups still costs over 80%, and would add up to 10 ms at each hop. It is not kept, and was not scored on nights.

## What stands in the way

`perf` of the forwarder under C1, before the last two changes: handlers and link sensing 28%, the selector and the kernel's wake-up 16%, decryption 11%, timers and sending 9%, client events 6%, the compiler and the
collector 3% each. No Java method has over 3.1% by itself. The same input costs up to half more on a busy machine, which points to cache misses. What remains is to receive fewer datagrams.

## Recoding

A temporary build timed the three nodes' keyframe arithmetic, in wall-clock time on the busy machine. Recoding a symbol took 26 µs at the median of 315 (p90 45), and decoding a keyframe 304 µs at the median of 20. Both are 2.5 ns
for each multiplied byte, against the 1.5 ns that the simulator charges and the 1.4 ns of an [earlier measurement](keyframe-path.md). The difference is 10 µs for each symbol, beside a processing delay of about 1 ms
at each hop. The simulator's rate is unchanged.
