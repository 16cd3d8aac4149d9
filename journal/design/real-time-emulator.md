# Running the venue as real processes

All figures are wall-clock time unless they say simulated. "Hosts" are 8-core AMD EPYC virtual machines whose speeds differ by up to
2x, joined by a tunnelled network.

**Problem.** 2,462 JVMs need about 140 cores, so they span many machines, yet the medium is one shared thing that must be decided in one
place, in real time. That premise was wrong: this entry describes the single arbiter (last at commit ae90fb1), which
[distributed-medium.md](distributed-medium.md) replaced. Standby, the signals file and the stamping of send times remain.

## Design

- **One arbiter, shards by position.** A transmission goes once to each shard with a receiver: the arbiter sent about 4 bytes for each
  payload byte that it took in. Interleaving devices would balance CPU better, but send every frame to up to 40 hosts.
- **Send times survive batching.** In the model, two frames queued at one instant on an idle channel collide. Injecting a batch at once
  would make every pair of neighbors in it collide, so each datagram is stamped at its distributor, and late ones are spread.
- **History shares the datagrams' TCP stream.** A capture or an `alert_send` reaches the arbiter before any datagram that it causes, so a
  host can die at any moment without leaving a shown frame that was never captured. Watermarks merge the streams.
- **Standby.** Thousands of JVMs cannot start within the one-second boot window, so they load first and are powered on by a line of input.
  The end of that input also makes them exit when the launcher is killed.
- **Signals are a memory-mapped file**, so they wake no node.

## The network between the hosts

An echo test with no guardmesh running gave a round trip of p50 2.8 ms and p99 7.6 ms when nearly idle. It was 3.0 and 9.8 ms with 32
connections written every 2 ms, and 3.3 and 20.8 ms every 1 ms. Message size mattered little. So each radio hop costs at least 3 ms, and
the arbiter's packet rate is the limit. Keeping the cores awake with idle-priority spinners made p99 worse (20 to 60 ms).

The first lag figure included this transit, which alone has a p99 near the 5 ms limit. The run now reports both: lag without transit, which
says whether the hosts are large enough, and the full delays, which say what the protocol saw.

## What went wrong, in order

The protocol changed between these runs too, so the rows are not single-change comparisons. Each is one run of `match-night.yaml` on 46 to
48 hosts and an arbiter.

| Run | Lag p50 / p99, ms | Delay to + from the arbiter, p50 | Video live share | Finding |
|---|---|---|---|---|
| First, 2.4 ms batches | 6.5 / 162 | 14.2 | 0.55 | The protocol's timers assumed 0.2 ms hops: 3.1 million backup floods. |
| Queue predictor, viewers weighted, 2 ms | 3.1 / 17.5 | 10.7 | 0.92 | Nodes keep 2 ms of frames queued, and the queue signal was a round trip old, which throttled them. |
| ZGC, staggered writes | 3.2 / 93 | 13.3 | 0.91 | Retries still made about twice the simulator's airtime. |
| Media timers scale with measured hop latency | 2.3 / 34 | 9.6 | 0.84 | Airtime was normal, but admission read the long path's age as congestion. |
| 1.5 ms down, 1 ms up | 2.2 / 40 | 12.0 | 0.81 | Wrong guess: smaller batches saturate the arbiter's tunnel. |
| 2.5 ms, fewer ticks, heap touched in advance | 2.6 / 9.2 | 9.4 | 0.85 | |
| 2 ms, a heap that grows from 512 MB (two runs) | 3.1 / 54, 2.5 / 38 | 13.7, 11.3 | 0.88, 0.95 | The model stalled for 30 to 40 ms at p99. |
| 2 ms, a 3 GB heap, another arbiter host | 2.7 / 15 | 13.4 | 0.94 | The stalls fell to 10 ms, which points at heap growth. 2 ms is still too often. |
| 3 ms, ZGC kept within 1 GB (final; two runs) | 3.0 / 10.0, 2.9 / 8.8 | 9.3, 8.7 | 0.988, 0.992 | |

A profile of the model thread showed 19% in the uplink attachment lookup, which iterated over immutable lists and boxed a key, and 6% in
the component search, which runs in one piece. Arrays fixed the first. Sampling links before the full search cut the second by about a quarter.

**Cold code.** Before the node warmed up its JIT on standby, the first alert and keyframe ran interpreted on 150 JVMs at once. On 4
hosts, `sector.yaml` had joins of 7 s and an alert p99 of 540 ms. With the warm-up, the queue predictor and 7 hosts, they were 484 and 136 ms.

## The gap to the simulator

The last runs (cb910f2) held every promise, but had a freeze p99 of 1,208 and 1,346 ms, a voice share of 0.86 and 0.80, a worst talker at 0, and a
join p99 of 760 and 748 ms. Every gap over 25% but that of the slowest alert save has one cause, the 9 ms that the harness adds to each of up to 23 hops: the
simulator with a processing delay of 7 ms plus 4 ms of jitter reproduces them. Its worst joins are even longer (6.9 s; 1.9 s at 6 + 3 ms on
an earlier commit), because a frame that is over 500 ms old does not count as a join, and command's frames are near that age. Voice from the far end spends about 210 ms in
transit, and its safe age bound adds up to another minimum delay for each hop, so it is dropped at the 400 ms limit, as promised.

The acceptance limits and the 5 ms lag were therefore missed at full size. To try next: a plain LAN, or a few 64-core hosts, which would allow
0.4 ms batches; sending payloads directly between hosts, with only metadata through the arbiter.

`sector.yaml` on one 32-core machine was tried only while other work kept its load average above 100. The lag was 23 ms at p99; the promises
held, and joins took up to 7.6 s. It has not been measured on a quiet machine of that size.

## Power loss on every host

`sector`'s 245 nodes carried a feed, voice and 60 alerts a second. Then every node host lost power at once, dropping all unsynced writes
(the nodes' unsynced config files were empty afterwards). The arbiter's host kept the history. Two runs with `--keep-disks` followed: one with the
radio losing every frame, to read each disk alone, and one with a working radio.

| Hosts | Disk | Sent | Saved | Saved but not on the sender and two others or a screen | Shown but gone from that disk | Not at all 244 clients afterwards |
|---|---|---|---|---|---|---|
| 7 | normal | 775 | 768 | 0 | 0 of 166,138 | 0 |
| 7 | 400 IOPS for the last 5 s | 609 | 563 | 0 | 0 of 125,750 | 0 |
| 19 (commit cb910f2) | normal | 1,113 | 1,112 | 0 | 0 of 270,825 | 0 |
| 10 (commit 8341c15) | normal | 1,054 | 1,053 | 0 | 0 of 256,799 | 0 |

In the first two runs, two and nine unsaved alerts were on no disk, so the cut did catch alerts in flight. In both runs on 7 hosts the CPUs were overloaded before the
cut (70 to 95% busy in the first), airtime was twice the simulator's, and the checker reported `alert_missed` (1,072 and 30 times): alerts
took over 5 s to reach some devices. The same workload on 19 hosts broke no promise other than the expected `unexpected_downtime`
(alert p99 264 ms), but on a later commit too, so it is not settled whether more CPU or a protocol change cured it. The simulator did not
reproduce the collapse, with or without 3 + 2 ms of delay. Slow nodes that cause retries, which slow them further, remain a risk on weak devices.
