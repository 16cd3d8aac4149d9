# A crisis on real processes

Times are wall-clock unless they say otherwise. "Hosts" are 8-core virtual machines on a tunnelled network, whose speeds differ by up to 2x.

## Problem

At 4f563c45, 50 emergency presses on 113 hosts made the emulator lag by up to 10 s, and 1,108 connections between hosts ended. The run said so only afterwards.

## Questions for more machines

1. On 13 hosts: at which packet rate does the transit grow, and does a limit on a host's writes help or harm? One machine has no such network.
2. On 113 hosts: does the emulator now carry a crisis, where does the main job's time go, and does a saved alert survive the loss of command's hosts? 2,462 processes need about 900 cores.
3. On 113 of 128 hosts, without those that lose most time to their hypervisor: do the long freezes go away? Every one of them was on such a host.

## What saturated a host

Every datagram of two simulated crises was recorded. The busiest 1.2 s were replayed in virtual time through all 112 hosts' models, and then seven hosts' inputs again, alone, for their CPU time on a shared AMD EPYC virtual machine.

| Replay | Frames a second | A host's model, % of a core: before | After | Receptions over those of one model: before | After |
|---|---:|---:|---:|---:|---:|
| `pemberton-25-presses` | 60,000 | 18-34 | 10-22 | 0.932 | 0.931 |
| `pemberton-150-presses` | 102,000 | 43-84 | 11-22 | 0.944 | 0.945 |

**The interference range covers the venue, so each host let the whole venue's senders contend.** A frame is evaluated at every contending radio, so the cost grew with the square of the load.
In a longer replay of 150 presses a host took up to 124% of a core, and the profile was flat. Three other things made it a collapse:

- The model's thread sent the heartbeats, so a host that was 5 s behind counted as dead, and its frames were dropped.
- It caught up in one piece, during which it forwarded and delivered nothing.
- A host sent a packet to the first host for each frame of speech that a listener had selected: 56,000 a second from only 245 nodes. The event was newer than the list of events that may wait.

| Option for distant senders | Verdict |
|---|---|
| Drop their frames, or use a mean noise floor | Not built. It makes the model easier. |
| Optimize the inner loops | Not built, but for two early exits. No method had over 7% of the profile. |
| Several model threads | Not built. The work would still be quadratic, and the nodes need the cores. |
| **Replay each attempt and acknowledgement as it went on the air at the sender's host** | Built, beyond 88 m from a host's radios. The frame still interferes and defers others. It no longer defers to them, which can only add overlaps. |

## The hosts' network

Each of 13 hosts wrote 450 bytes to random peers. These are the median host's round trips:

| Writes a second | 1,000 | 2,000 | 4,000 | 8,000 | 16,000 | 24,000 |
|---|---:|---:|---:|---:|---:|---:|
| p50, ms | 2.4 | 2.1 | 3.7 | 6.5 | 5.2 | 6.2 |
| p90, ms | 4.6 | 4.9 | 9.1 | 19 | 23 | 31 |
| p99, ms | 8 | 16 | 31 | 39 | 74 | 111 |

In the replay of 25 presses the median host would make 6,600 writes a second, and the busiest 20,000. So a host now makes at most 4,000, to the links that have waited longest.

`sector-25-presses` on 13 hosts, one run each. The hypervisor's interference differed more than the settings did, so only the last two columns are evidence:

| Limit on writes | Spacing of late frames | Worst host's stolen time | Promises | Transit p50, ms | Receptions over one model |
|---|---|---:|---|---:|---:|
| None | 1/4 | 72% | Held | 2.1 | 0.947 |
| 3,000 | 1/4 | 81% | `silent_refusal` once | 4.3 | 0.927 |
| 3,000 | 3/4 | 77% | `silent_refusal` three times | 3.5 | 0.982 |
| 1,500 | 3/4 | 58% | Held | 6.5 | 0.987 |

All four silent viewers were on the worst host. The limit of 4,000 comes from the first table; it was not compared with none at full size.

**Why hosts delivered 5 to 6% fewer frames than one model.** I expected the 80 ms delay of nearby frames without a payload, and was wrong: without it the replay's ratio is the same. With each stream's spacing kept exactly, it is 1.004.
Late frames kept a quarter of their spacing, which packed them four times as densely for hidden senders. They now keep three quarters, and the whole venue's ratio is 0.985: still harder than one model.

## One machine

One run each, on 32 cores of an AMD EPYC virtual machine, a little before 83ef15a3:

| Scenario | Processes | Busiest second; stolen | Promises | Viewers waiting for a core |
|---|---:|---|---|---:|
| `command-takeover` | 223 | 76%; 6% | Held, with 3 of 3 feeds | Not read |
| `sector-25-presses` with 152 guards | 157 | 86%; 22% | `silent_refusal` once | 76-80% |
| `sector-25-presses`, seed 1 | 245 | 97%; 20% | `silent_refusal` three times | 77-92% |
| Seed 2 | 245 | 98%; 4% | `silent_refusal` four times | 89% |

**A mass emergency does not fit one machine.** On 13 hosts a node of that scenario takes 9% of a core over the run, and an estimated twice that at the peak: some 45 cores, before the emulator. Nodes starved until their sockets overflowed, which each run said during the presses.
No alert was lost or late. Waking nodes less often [gains little](node-on-a-battery.md), so the next step is the cost of a received frame.

## The whole venue

2,462 processes on 113 hosts, with `--dedicated-arbiter`. No run kept the lag p99 under 5 ms, so all times are too high by an unknown part.

| Commit | Run | Lag p99; transit p50 and p99, ms | Promises | Join p99, ms | Freeze p99, ms |
|---|---|---|---|---:|---:|
| 83ef15a3 | `match-night-field`, seed 1 | 7.9; 2.4, 31 | Held | 319 | 1,188 |
| 9e6c7369 | Seed 1 | 14; 4.0, 49 | Held, but for a lost host of 9 screens | 327 | 1,080 |
| | Seed 2 | 18; 3.6, 52 | Held | 331 | 1,275 |
| | Seed 3 | 15; 3.8, 47 | Held | 1,484 | 998 |

| Commit | `pemberton-25-presses` | Lag p99, ms | Promises | Pinned feed's last screen, ms | Served and visible of 16 | Speech |
|---|---|---:|---|---:|---|---:|
| 83ef15a3 | As it is | 18 | Held | 629 | 3, 11 | 0.91 |
| | South post's hosts lose power | 11 | Held | 164 | 2, 7 | 0.94 |
| 9e6c7369 | As it is | 35 | Held | 233 | 3, 6 | 0.92 |
| | South post's hosts lose power | 32 | `voice_stale` once | 276 | 5, 10 | 0.96 |
| fb53f2fd | Simulated, without the south post's alerts | | Held | Not read | 11 and 17 of 17 | 1.00 |

- No run lost a connection between two living hosts, or a datagram in the emulator's sockets.
- **The power loss** took seven hosts with 106 devices, at 17 s. The promises are those of the other devices. All 36 and 37 saved alerts reached all 2,355 surviving clients; 9 and 10 of them came from the lost post.
  Every north screen had a newer frame of the first feed after 0.24 and 0.14 s, and of the pinned feed, which is beside the south post, after 2.4 and 1.8 s.
- The stale frame was 424 ms old, on a host that lost 83% of a second to its hypervisor and lagged by 930 ms. It was not traced further.
- **A crisis serves far fewer feeds than in simulation.** A hop takes 5 ms more, and 40 to 67 at p99. At 83ef15a3 the nodes sent seven times the simulation's repair requests, and forwarded 2.6 times its floods.
- The host of seed 1 ended 3 ms after time 0, and its log was not kept. The harness then copies each running node's disk, and a file that vanished meanwhile ended the run. That is fixed, but is only the likely cause.

**Choosing the machines failed.** At 83ef15a3, all 17 viewers that froze for over 0.8 s were on three hosts that lost 54 to 69% of a second. For 9e6c7369 a 13 s test picked 12 hosts to replace.
In each main run 29 to 35 hosts then still lost half of a second, many of which had passed the test. They had 14 of 16, 24 of 68 and 12 of 12 of those viewers. So the two commits cannot be compared, and question 3 is open.

### Where the time goes

`timing.json` of the three runs of `match-night-field` at 9e6c7369, as ranges over the nine fights, in ms. The limit is the median viewer's, by [the formula](../../docs/reference/scenarios.md#the-limit-of-a-join).

| Phase | Half | 90% | 99% | Last | Long tail | Limit |
|---|---|---|---|---|---|---|
| Alert saved |  |  |  | 23-267 |  |  |
| Alert shown, 2,460 devices | 80-214 | 113-265 | 285-895 | 462-2,652 | 349-2,516 |  |
| Request to first frame, 150 guards | 3-821 | 15-1,037 | 170-1,205 | 188-1,251 | 99-895 | 18-26 |
| Request to first frame, 60 screens | 35-1,194 | 221-1,484 | 255-1,502 | 255-1,502 | 18-88 | 61-87 |

| Event loops of the fastest 90% of the viewers, during their own joins | % of the time |
|---|---|
| Computing | 11-21 |
| In the kernel, which includes sending | 2-3 |
| Waiting for a core | 10-23 |
| **Waiting for a datagram or a timer** | **54-75** |

An event loop does not wait for the disk, and the storage thread was not measured. In a crisis, the wait for a core rises to 18-52%.

In 5 fights the last viewer was a guard that had just restarted, with a cold JVM. In 4 it was a screen 13 to 18 hops away, at 4 to 21 times its limit.
In the third fight of seed 3 the screens' first keyframe was captured late, and most guards waited too. That camera's host lost 73% of a second at some time, and saved its alert only after 267 ms. The other eight fights' last screens took 255 to 425 ms.

**What stands in the way** of a join p99 of 300 ms: restarted guards, who take up to 947 ms against a limit of 150, and the transit, which is about 70 ms over 18 hops at the median and has a tail at each. Machines with dedicated cores on a plain LAN would show what remains.
