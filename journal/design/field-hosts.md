# The field profile on many hosts

**Problem.** In release 0.4.0, `match-night-field.yaml` could not run as processes: on 65 machines the emulator lagged by 58 ms at the median and 6.7 s at p99.
The field profile's interference range covers most of the venue, so every host got nearly every frame, up to 47,000 a second, and evaluated each at all
radios in reach. That took a core. The first host also replayed the whole venue on the thread that decides the uplinks.

## Options

| Option | Verdict |
|---|---|
| Drop distant frames, or replace them with a mean noise floor | Not built. It changes the model, and bursts of interference would vanish. |
| **Keep every frame, but evaluate it only at the host's own radios and at remote ones that contend or are addressed** | Built. An idle remote radio affects nothing, and derives its state from the frames on the air when it next sends. |
| **Send a payload only where present shadowing and walls allow a radio to sense it** | Built. Other hosts get the size, in 50 ms batches. |
| **Replay the venue on a thread that no delivery waits for** | Built. |
| Send no payload to a host that only a rare fading peak could reach | Not built. It would lose real receptions. Try it if the packet rate is the limit. |

The three changes were not timed separately.

## Load of a host

All 1.92 million datagrams of a simulation of `match-night-field.yaml` were recorded, and replayed through each of 64 hosts' models in turn, in ticks of
0.25 ms and with no transit. Figures are the model thread's CPU time on a shared 32-core virtual machine, at load averages of 20 to 50. The backlog is the delay that those times imply.

| Host, ranked by payloads received | Devices | Frames a second, peak | CPU, mean / busiest second | Backlog p99, ms |
|---|---|---|---|---|
| 1 | 47 | 47,404 | 11% / 25% | 0.15 |
| 2 | 47 | 44,834 | 10% / 27% | 0.13 |
| 17 | 24 | 46,143 | 11% / 24% | 0.23 |
| 33 | 24 | 26,910 | 6% / 13% | 0.12 |
| Worst of all 64, in a second pass | | | 34% in the busiest second | 0.56 |

The hosts delivered 48,494,307 receptions, and one model 48,451,584: a difference of 0.09%. An overloaded random night on 24 hosts peaked at 19% on the four that were measured.

The work still grows with the frames in interference range, which here is the venue, but each costs about 5 µs. The replay leaves out the sockets: the median host makes
2,300 writes a second and 4,700 in its busiest, and the worst 13,800.

## Lag beside the nodes

**Problem.** The whole venue still lagged by 33 to 62 ms at p99. The replay above had neither sockets nor nodes.

A second replay ran one fight host's arbiter and distributors in real time, fed over 64 TCP connections with the first 30 s of a recorded night. Beside it, on the same cores, a `run` of 32 nodes
watched two feeds. It has no tunnels and no stolen time, and never reached the venue's lag. Figures are wall-clock, on a shared AMD EPYC virtual machine at load averages of about 20 to 30.

| Alternating runs | Replayed host's lag p99, ms | The nodes' join p99, ms |
|---|---|---|
| 6 cores, before (1c61f5c) | 2.9, 2.8, 4.3 | 151, 149, 164 |
| 6 cores, all changes | 1.7, 1.3, 1.2 | 257, 197, 260 |
| 4 saturated cores, before | 9.5, 6.0, 14.8 | 397, 164, 225 |
| 4 saturated cores, all but the mapped files | 0.9, 0.9, 1.5 | 6,731, 353, never |

**Real-time priority moves the wait from the emulator to the nodes.** The emulator also uses about a fifth more CPU time with it. So it has a switch, and the run names saturated hosts, which the lag no longer shows.

| Change | Effect by itself |
|---|---|
| `SCHED_FIFO` for the arbiter, distributor and peer threads | The 32 nodes alone on 6 cores: lag p99 0.7, 0.7 and 0.6 ms against 2.0, 2.1 and 2.5. Joins 144, 227 and 142 ms against 161, 150 and 166. |
| A [larger initial heap](node-cost.md#what-grew) | In one saturated run, 8 nodes with the old heap made 3 full collections of up to 127 ms, and 24 with larger ones made none. |
| The node's warm-up has three feeds and interface signals | It compiles 46 methods of anypath, against none. It takes about 15% more CPU time. Not timed on joins. |
| A class-data archive on hosts with under 32 nodes, which are the viewers' hosts | Not timed. It [halves](restarts-and-cold-code.md#a-nodes-start) a restart's CPU time. |
| A warm-up of the scripted clients | Not timed. |
| One reused buffer for each connection | Not timed. Allocating the old ones was 7% of the arbiter's profile. |
| The signals file in `/dev/shm`, and no JVM statistics file | Two of five saturated runs had stalled for 700 ms, and none of three on 6 cores did afterwards. Writeback as the cause is a guess; priority inversion is the other candidate. |

| Not kept | Result |
|---|---|
| Nice -20, a time slice of 0.3 ms, or both, instead of `SCHED_FIFO` | Lag p99 2.7, 3.3 and 6.8 ms on 4 cores, with joins of 474, 308 and 2,455 ms; one run each. |
| Shenandoah with huge pages for the emulator; huge pages for the nodes | The same CPU time. |
| Weighting devices by their distance from a feed's path | By recorded receptions, the busiest of 64 hosts has 1.5 times the mean load, and would have 1.4. |
| Batching routine beacons between hosts | Not built. They are about a sixth of the packets, and would arrive out of order. |

Restarted viewers joined in 173 to 315 ms on 6 cores, about as simulated, and in up to 1.8 s on 4 saturated ones. A node's profile is still flat, with 11% in wake-ups and 11% in decryption, so its CPU time is unchanged.
