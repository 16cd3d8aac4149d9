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
