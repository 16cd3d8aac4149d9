# Limits and goals that are still missed

[performance.md](earlier-figures.md#fixed-scenarios-of-release-050) has the figures. This entry says what limits each one, what was tried, and what to try next.

| Miss | What limits it | Tried | Next |
|---|---|---|---|
| Feeds served with a wide sense range, and random load sweeps | A new feed's first keyframe and 150 joins overload the paths beside it for about 2 s before termination works. The better feeds then miss the 0.93 live share by a few points. | [termination.md](termination.md) | Ask the paths in a new tree's area for room before the first keyframe. Spread that keyframe in time under load. |
| Freezes of 1 to 2 s on `match-night-field` (seed 5) and `festival` (seed 4) | Logs show refusals with no overload notice, at a utilization of 0.15 to 0.45 and a hop delay under 15 ms. That leaves `MediaPreemption`, which stops video for overdue alerts. On match night it follows the restart of many guards. Which device lags is not traced. | Not suspending the whole feed for it: 2.3 to 2.1 s | Do not count a lag that is shrinking, or that of a neighbor behind a poor link. Check the change against chaos. |
| Video on `match-night-harsh` | Late voice now stops even the best feed, and each return costs a keyframe that makes voice late again. The live share fell from 0.87-0.97 to a mean of 0.80, while the worst talker's misses fell from 4 seeds to 1. | Short holds for the best feeds: 0.78 to 0.80 | Stop the best feed only for voice that is lost at several devices. |
| About 3% of the jamming scenarios' seeds | Termination goes too deep at 80% jamming, or one feed outlasts the talker at 96%. | [termination.md](termination.md) | Let listeners report lost voice, not only late voice. |
| The freeze at `festival`'s crash | The detour, and chunks lost on it | [recovery-after-a-break.md](recovery-after-a-break.md) | Resend on the flood's path too. |
| Route outage in a surge on the harsh radio | Hop acknowledgements and floods compete with video. | [unicast-under-load.md](unicast-under-load.md) | |
| Alerts over 5 s | Dense rooms under a jam, and choked relays, for the seeds that were traced | [dense-collapse.md](dense-collapse.md), [choked-islands.md](choked-islands.md) | See those entries. |
| Join p99 of 100 ms on the ideal profile; enhancement | A restarted viewer's 150 ms key check; the cost of trees and repairs | [join-time.md](join-time.md) | See that entry, and below. |
| Joins with real processes | Shared cores and disks, and each hop's transit | [node-latency.md](node-latency.md) | A run of the whole venue |
| The simulator's speed | Cache misses for each delivered frame | [simulator-speed.md](simulator-speed.md) | Prefetching the receivers' state |

## The join's roofline on the field profile

A 15 kB keyframe is 12 symbols of about 0.6 ms. In 3-symbol chunks, a loss-free hop takes 1.8 ms of airtime and about 1.5 ms in the hosts. Over 23 hops the first chunk
needs 76 ms, and the other three, each three hops behind, 30 ms more: about 105 ms. A mid-stream join adds its request (about 35 ms) and up to one frame interval (33 ms).
So 250 ms is physically possible, but leaves 75 to 145 ms for every repair on 23 fading hops.
