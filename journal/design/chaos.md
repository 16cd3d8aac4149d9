# Chaos: finding counterexamples to the promises

The bundled scenarios have few faults, at round times, in one venue. `./guardmesh chaos` generates venues, workloads and
faults from a seed. Times here are simulated, unless they are called CPU time. A seed costs about 3 s of CPU time.

## Design

Uniformly random faults seldom meet a 5 ms window between a write and its sync. Half of the faults therefore start 1 ms to
1 s (log-uniform) after a request, at or around its device, and half of the temporary crashes are followed by alerts just
after the restart. The generator has not been changed since its first run, so every fix below is in the product.

## Can it fail?

Each defect was patched into the core by itself, and seeds 1 to 16 (the set in `mvn verify`) were run. The unpatched build
passed all 16.

| Defect | Check that caught it | Seeds of 16 |
|---|---|---|
| A witness sends its receipt before the sync | `alert_saved_unsynced` | 16 |
| One witness is enough | `alert_saved_unsynced` | 12 |
| Clients can read entries before the sync | `alert_duplicate` | 16 |
| Alert IDs omit the boot ID | `alert_id`, `alert_saved_early`, and others | 9 |
| No anti-entropy | `alert_missed` | 16 |
| A record does not wait for the heads of its sender's earlier boots | `alert_order` | 5 |
| A frame's age is understated by 100 ms at each hop | `voice_stale`, `video_stale` | 15, 10 |
| Playout skips the reference check | `video_undecodable` | 16 |
| A refusal is not reported | `silent_refusal` | 13 |

**The history alone does not catch the first two.** `alert_saved_early` held in all 32 of those runs, because the flood puts
the alert on other disks a few milliseconds later, well inside the 500 ms that the history check has to allow. Chaos therefore
also observes each simulated disk, and compares every saved report with the bytes that were synced at that moment.

## What it found

| Finding | Cause |
|---|---|
| `poll` never returned, in at least 2 of the first 100 seeds | A viewer detached from a stream whose keyframe seemed old, attached again, and set its timer to the current time. Capture times are only lower bounds, so this also hit a camera that had not restarted. The first run hung for ten minutes, which is why a seed now has a timeout. |
| Voice was played twice, in 14 of 100 seeds | A listener that restarted within 400 ms was served the cached frames that it had already played. |
| Alerts were over 5 s late across a choked cell, in 6 of 100 seeds | Electing a bridge took up to 4.6 s after a split, and pulling a backlog took about 1 s for each round trip: 3 to 8 alerts a second. |
| A guard on one link with 35% to 50% loss got no alerts | Repair waited for the link's handshake, which can take seconds at that loss. |
| An island never bridged while it could hear the mesh | The gradient took a tick from a one-way neighbor as proof of a path to command. |
| Catch-up collapsed under 80% to 90% jamming | Up to 90% of the fetches timed out after their fixed 100 ms, and were repeated into the full queues. |

| Build | Seeds | Failed |
|---|---|---|
| First with all services | 1 to 100 | 19 |
| Media fixes; pushing the log's end to a lagging uplink peer | 1 to 500, on two builds | 22 |
| Faster bridges | 1 to 500 | 4 |
| Repair without a handshake | 501 to 2,000 | 5 |
| Two-way gradient ticks; later retries on a saturated channel | 1 to 2,000 | 2 |
| Two relays for each bridge; alerts suspend media in a crush | 1 to 1,050 (stopped there) | 3 |
| Later routing and media changes | 1 to 2,000 | 6 |
| [Media yields to overdue alerts](media-preemption.md); repair in the alert class | 1 to 2,000 | 0 |
| The same build | 2,001 to 4,000, not seen before | 5 |
| Release 0.2.0: cameras suspend more gradually | 1 to 2,000, and 2,001 to 4,000 | 0, and 5 |
| [Jammed crowds](jammed-crowds.md); [pushes from summaries](alert-repair.md#second-round) (90fcd29) | 4,001 to 6,000, not seen before | 2 |
| The same build | 1 to 300 (stopped there) | 1 |
| Media and summaries yield on a choked cell, after seed 4269 | 6,001 to 8,000, not seen before | 2 |

**The rate on fresh seeds is about 1 in 1,000, and not zero.** Two against five is weak evidence by itself; the reseeded sets in the linked entries are stronger.
Seeds 1 to 2,000 were clean in 0.2.0 because they had guided it, and were not rerun on the last build. The five seeds that failed in 0.2.0 pass on it, with longest
waits of 2.1 to 3.9 s. Every failure in these campaigns since the media fixes is a late alert, never a wrong one. Any change to the core shifts all histories, so a seed that passes after a fix proves little. Running a failing
scenario with 8 or 16 other seeds tells a structural fault from a rare one: the one-way tick failed 16 of 16, and none after
its fix.

## What is left

| Seed | Condition | Next |
|---|---|---|
| 4269 | Two islands share a cell of 262 kbps upstream with a feed and a talker: 0.4 s late, and 4 of 9 reseeded runs miss. | Flood bundles and fetch replies still go twice; one erasure code for the whole backlog would be cheaper. |
| 6400 | After three power losses, an island elects its first bridge 4.4 s after it is connected, though its cell is fast: 1.7 s late. | Not traced to a cause. Find why its guards do not search earlier. |
| 7499 | A relay and the guards with coverage restart, and the cell has 336 kbps: 0.7 s late. | Not traced to a cause. |
| 5406 (fails on 90fcd29 only) | Behind a one-way partition, a device keeps fetching from neighbors that cannot hear it, instead of its one poor two-way link. | [Fixed since](../bugs/alerts/repair-2-one-way-neighbors.md). |

An experiment with broadcast repair replies on a saturated channel, with no other change, gained nothing: 10 of 18 runs of
six jammed scenarios failed, against 9. Broadcasts help only once media has yielded.

## Rooms, tunnels, full disks and both profiles

The generator changed, so the seeds from here on are new scenarios. [choked-islands.md](choked-islands.md) follows up the old 7499.

| Seeds | Failed | Cause |
|---|---|---|
| 143 fault seeds of 1 to 150 | 11 | Not traced. Reading the code for it showed that a screen with a full disk ended a receipt request's walk. |
| 151 to 650 | 574, 579 | Retries chose witnesses that could not hear the sender; probably the same walk. |
| 651 to 1,000 | 750 | A roll call in a room under 85% jamming. Reseeded, 1 of 4 runs still misses by 70 ms. |
| 285 fault seeds of 1,001 to 1,300, after the media rewrite | 1030, 1032, 1166, 1204 | A full disk's query waited for a storm; retry waits added up in a jammed room; a roll call with many full disks (still fails); not traced. |

Every failure is a missed 5 s deadline, never a wrong answer. The fixes for 1030 and 1032 follow from their timelines, and those seeds were not rerun.

A random radio has no known capacity, so a load sweep takes its limits from its own lighter steps. The old media path failed 4 of 7 sweeps,
and the first version of the new one 6 of 15. Only 1 of those first 7 had its video in one neighborhood, where the loss order can be checked.
