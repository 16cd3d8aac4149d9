# A headset beside the page

## Problem

A locked phone suspends the page, which then plays no speech and no alarm. A process on the body-worn device must do that instead, without doubling the page's sound when both run.
The targets are 300 ms from mouth to ear at p95 over five hops, and 5% of a core while it listens.

## Who plays

| Option | Verdict |
|---|---|
| The node sends no speech to pages while a headset is attached | No: the page could not name the talker, and alarms are made in the page. |
| The page polls `get_status` | No: both would play for up to a second at each change. |
| **The node pushes one state, which the headset leases for 3 s** | The event is in order with the frames on the page's socket. A hung process or an unplugged sound card loses the lease, so the page plays again and roll call stops counting the headset. |

The talk key must not send to the zone while the page shows a private talkgroup. The page therefore sends its choice, the node only forwards it, and the headset stores it.
Each press first reads the status, because a call can be younger than the last poll. An independent test found that the end of a call during a restart sent the next press to the zone; that state is now on disk too.

The rules for nearby emergencies, orders and incidents now exist in JavaScript and in Java. Moving them into the node would give one copy, but the page's version also covers unsent records and a node that is down.

An emergency press is submitted at once, and written to disk on another thread. It is deleted when other devices have saved it, and not when the node accepts it, because the node's disk can be lost.
The key has no hold time: a rule that discards a short press also discards one in a struggle.

## Playout

`HeadsetBenchmark` puts two headset processes at the ends of a chain of six node processes, 16 m apart on the ideal profile with its default loss. It locates each quarter second of the listener's sink in the talker's.
Every link is shadowed 2% of the time, for 200 ms, and a chain has no second path, so speech stalls about every 2 s. In `sim`, 94.9% of the frames arrive within 215 ms, 96.7% within 300 ms, and 97.8% at all.

These first runs are wall-clock, one each, with everything on two virtual cores of which the host took 15 to 42%:

| Version | p50 ms | p95 ms |
|---|---|---|
| A: the page's rules ([browser-voice](browser-voice.md)), and a blocking write | 288, 277, 303, 286 | 353, 356, 355, 356 |
| B: A, mixing each block only when the device has room for it | 263 | 353 |
| C: B, dropping a backlog that would play after 290 ms, and otherwise shrinking only in pauses | 249 | 294 |

I first blamed the nodes' JIT compilers; without the optimizing one, A was unchanged (its fourth run). A trace showed a median wait of 103 ms in the buffer: the page's rule drains 20 ms in 100 ms, and the next stall comes first.
C drops nothing on a path that is always slow, since it could not catch up there.

On 32 idle virtual cores, three runs side by side for each version (fc4c084b, and that with B's buffer and Opus's VoIP mode):

| Version | p50 ms | p95 ms | Speech heard | CPU: idle, listening, talking |
|---|---|---|---|---|
| B, VoIP mode | 211, 222, 223 | 347, 365, 353 | 84.6, 84.9, 84.7% | 1.7, 3.4, 11.3% |
| **C, low-delay mode** | 211, 210, 207 | 269, 271, 267 | 90.7, 90.1, 90.5% | 2.0, 3.2, 6.9% |

The two changes were not measured apart. The codec's mode should account for the CPU time, and the buffer for the delay. I expected C to cost speech, and it did not: B drops as much while it drains.
Of the missing tenth, the network explains about 5 points, and the wait for the floor 2. On the two contended cores C played only 74%, and took 5.9% of a core while listening. A process's first transmission costs more, while it compiles.
