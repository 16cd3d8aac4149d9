# Restarts, and the regression from 0.3.0

**Problem.** With release 0.4.0, `run` of `sector.yaml` had a join p99 of 397 to 547 ms against 220 to 309 ms for 0.3.0, and took 45% more CPU time.

**Result.** The joins are level again. The whole command still takes 25% longer and 30% more CPU time, which is the longer warm-up before the scenario.

Unless they say otherwise, figures are wall-clock, from three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine.

## Causes

They were found by listing each join and by simulation, not by a bisection: one run takes 100 s, and its p99 varies by a factor of two.

| Cause | Evidence |
|---|---|
| Since 2e04839 the class path began with a directory, and `run` silently made no class-data archive. | A restart took nearly twice the CPU time. `ClassArchiveTest` now guards it. |
| The p99 is the second slowest join, and ten viewers restart. | With the archive restored, the slowest first join was 181 to 244 ms, and the slowest restarted one 334 to 646 ms. |
| Since edabc28 a restarted node serves before it warms up, so its join includes cold code and the key check. | In 0.3.0 the join's clock started 1.4 to 3.7 s after power-on, and now it starts after 0.6 to 1.8 s. The picture came sooner even when the join was longer. |
| The lease tree was slow to serve some restarted viewers. | See the simulations below. |
| The warm-up [grew](node-latency.md#cold-code) by about 2 s of CPU time. | For 245 nodes that is the whole remaining difference of 450 s. |

| Build | Join p99, ms | Restart to API, s | Node CPU | Command: wall time, s; CPU time, s |
|---|---|---|---|---|
| 0.3.0 | 198, 215, 286 | 1.8-3.7 | 7.4-7.9% | 83-87; 1,545-1,585 |
| The archive restored | 447, 636, 334 | 0.6-1.8 | 7.5-8.1% | 104-106; 2,044-2,183 |
| 0.3.0, second series | 456, 243, 242 | 1.4-2.5 | 7.2-7.6% | 82-88; 1,477-1,566 |
| And batched beacons, the new link layer and a draft of the credit tree | 256, 230, 205 | 0.6-0.9 | 6.8-7.1% | 101-105; 1,910-2,048 |

The last row has several changes, and its restarts were also faster and closer together. In it, a restarted viewer had a picture 0.8 to 1.2 s after power-on.

My wrong guess was that cold code explained the tail. Single restarts among 33 processes join in 117 to 191 ms, against 150 ms simulated, which is the key check. The simulator
has the same tail with warm code. This is its slowest restarted join in ms, with 0.6 + 0.5 ms a hop:

| Restarts | 0.3.0 | Lease tree | Credit tree, draft |
|---|---|---|---|
| Simultaneous, seed 1 | 151 | 711 | 268 |
| Spread over 0.6 s, seeds 1 to 3 | 811, 397, 939 | 324, 311, 438 | 281, 311, 217 |

The simulator still restarts a node in no time. A boot delay would hardly change the credit tree's joins, and a scenario can add it to `down_s`.

## A node's start

A restart's first 1.4 s take 0.92 s of CPU time under `run`: 0.31 s in the compiler, 0.17 s to construct the node and 0.25 s in the event loop. No method stands out.

- **A class-data archive on devices.** [node-cost.md](node-cost.md) rejected it because the installation is read-only. The launcher now makes it in systemd's cache directory, a minute
  after a start. With a roster of 2,462 and a load average of 45, the API answered after 1.21, 0.74 and 1.06 s instead of 2.01, 1.65 and 2.05 s, with half the CPU time. It takes 30 MB of disk.
  Java 17 archived none of the jars' classes when their path had a space.
- **A slower warm-up while serving.** It waits four times each step's duration. A restarted node still takes about 30% of a core meanwhile. This was not timed by itself.
- **A shorter warm-up** was not built. Of its 3.4 s, the compiler takes 1.1 s, and the rest is spread over the code that it is meant to run. Only `run` waits for it.

## CPU of a running node

A viewer of a whole feed among 33 processes takes 5.5% of a core under `run`, with C1 only, on a busy machine. It wakes about 225 times a second.

| Part | Share |
|---|---|
| The protocol's handling of datagrams, after decryption | 24% |
| The selector and the kernel's wake-up | 14% |
| Events to the client | 13% |
| Decryption | 10% |
| Reading the socket | 7% |
| Timers and sending | 6% |
| Compiler and collector | 6% |

**Roofline.** A wake-up costs a C program 50 µs here, which makes 1.1%, and decryption adds 0.6%. The node takes three times that, spread so evenly that no single change would reach the goal of 3%.
Only fewer wake-ups would, and holding back media costs that delay at every hop. So the goal is met by idle nodes, at about 1%, and **missed near a feed**.

`run` also woke a node for each beacon, which a real node [avoids](node-latency.md#idle-cpu). The distributor now holds routine beacons likewise.
The lag no longer counts them, so its p99 weighs bursts more.

| Without / with, three alternating runs | Without | With |
|---|---|---|
| 33 idle nodes, at load averages of 35 to 55: wake-ups | 36,000-39,500 | 20,600-24,200 |
| Their CPU | 1.3%, 1.4%, 2.1% | 1.0%, 1.7%, 1.8% |
| The same with a feed: join p99, ms | 160, 122, 39 | 198, 335, 208 |
| First 9 s of `sector.yaml`, on a host that withheld CPU time: node CPU | 4.9%, 6.1%, 5.9% | 5.6%, 4.6%, 5.7% |
| Its join p99, ms | 1,464, 202, 173 | 136, 419, 225 |
| Its lag p99, ms | 57, 3.7, 4.0 | 8.4, 30, 5.8 |

Most of these runs were over the lag limit, so they show only the 40% fewer idle wake-ups. They do not rule out slower joins. The change stays because `run` should
include a delay that real nodes have. A first comparison showed half the idle CPU, but its builds also differed in the beacon rate.

## A cached archive

`run` of `sector.yaml` at ab32ff4 against 0.3.0. The first run makes the class-data archive, and the others reuse it.

| Build | Wall time, s | Join p99, ms | Freeze p99, ms | Lag p99, ms | Node CPU |
|---|---|---|---|---|---|
| 0.3.0 | 87, 82, 81 | 327, 329, 236 | 647, 280, 292 | 4.6, 2.2, 2.1 | 7.1-7.4% |
| With the cache and [real-time priority](field-hosts.md#lag-beside-the-nodes) | 108, 91, 91 | 220, 230, 180 | 721, 404, 391 | 1.2, 0.9, 0.8 | 5.6-5.9% |

The command is still slower: the nodes' warm-up takes 29 s against 9 s. In single noisy trials, starting one JVM for each core at a time saved 6% of it, and `C1MaxInlineSize=15` 16%, at an unmeasured cost to the compiled code.
Neither is kept. Continuing the warm-up during the scenario's own would close the gap, but saturate the cores until time 0.
