# The keyframe path

All figures are simulated on the field profile, in ms, unless they say otherwise. [media.md](../../docs/internals/media.md#the-keyframe-path) has the rules.

## Problem

On 32 ordinary nights, 3.3% of the joins took over 220 ms, and one in a hundred over 7.8 times its path's limit. A trace of the slowest 1% had put timers and repair rounds at three quarters of their time, and airtime and hosts at 6%.
A keyframe was three to five chunks. Each hop stored a whole chunk, waited for its turn, and asked after each loss.

Tracing the slowest joins of this work's first builds found three more causes, which no transport removes:

| Cause | Cost | Now |
|---|---|---|
| A camera that started in a crowd of cameras, or was refused for its first 75 ms, discarded its first keyframe and asked for another. | 300 before the first symbol | It keeps a keyframe for 250. |
| Restarted devices reported overdue alerts, and video paused. | 230 in one trace | Not changed here |
| Each of 100 viewers of a refused camera sent a probe as it started, before it could overhear another's. | 94 routed probes in one second | They wait 300 for each other. |

## Design

A keyframe is one chunk of up to 48 parts, and that chunk is a generation of a random linear code. An earlier prototype kept the short chunks and ran a generation beside them, so two transports carried each keyframe.
Here a Reed-Solomon symbol of the chunk is just a row with known coefficients. Requests, the LAN, uplinks and custody therefore work unchanged, and add to the same rank.

Deleted: the short parts of small keyframes, the credit tree's expedited and first-keyframe rules, and the longer pause after a large keyframe's chunk.

The prototype flooded later keyframes among the tree's members, which was suspected of failing viewers in overload. Here they follow the tree's credit, so they cost about what its other frames cost for each byte.

## Paired nights

32 ordinary and 32 crisis tuning nights. A star marks a difference from b894baaf whose 95% interval excludes 0.

| Score | b894baaf | First version | With pacing and candidates | With short chunks, and no polls of requesters |
|---|--:|--:|--:|--:|
| Ordinary: joins over 220, % | 3.3 | 1.3* | 1.5* | 1.8* |
| Join p99 | 372 | 248 | 254 | 282 |
| Join over its limit, p99 | 7.8 | 3.9 | 3.9 | 3.8 |
| Screens' join p99 | 525 | 590 | 393 | 587 |
| Freeze p99 | 1,132 | 844 | 872 | 817 |
| Failed viewers; screens, % | 0.74; 2.1 | 0.16; 2.1 | 0.26; 4.2 | 0.10; 2.1 |
| Served of 14 | 6.8 | 7.1 | 6.8 | 6.8 |
| Crisis: failed viewers; screens, % | 17; 27 | 14; 30 | 16; 35* | 13; 30 |
| Emergency speech | 0.859 | 0.832* | 0.881 | 0.867 |
| Takeover: failed viewers, % | 7.3 | 5.7 | 4.2 | 7.8* |

No night broke a promise. The percentiles are pooled over all nights, and have no interval. None of these builds has the later changes to admission and to trees in a crowd.
With those, 8cac266b had a join p99 of 290, a screens' p99 of 357 and a ratio of 3.9. The [last changes](#after-the-paired-nights) followed it.

## What each change gains

Whole nights cost too much for this, so these are cuts of the same venues. *Starts* is 72 to 80 camera starts on four venues. *Short* is the first three feeds of 8 nights in 11 s, with mid-stream joins and six restarts.
*Loaded* is six feeds, four talkers and 18 later keyframes on four venues. Differences under 10% in a percentile are noise.

| Change | Sample | Without | With |
|---|---|---|---|
| The first version: flood, corridor, credit and return paths | Short: guards' p99; screens' p90; mid-stream p50; restart p50 | 239; 187; 149; 216 | 121; 109; 124; 181 |
| Hops by the mesh cost, not by anypath progress; overheard symbols count for a receiver; one of two suppliers yields; requests follow the symbols, not a backoff | Short: symbols; mid-stream p50; last guard p50 | 5,309; 124; 110 | 4,331; 95; 83 |
| A replaced hop falls silent; incomplete holders answer; the first keyframe is kept for a demand | Starts: symbols for each start; screens' p99 | 507; 469 | 436; 340 |
| Candidates offer themselves, and the lagging hop's sender names one | Starts: screens' p90 and p99 | 169, 340 | 129, 258 |
| A new hop joins an overheard one, and skips a poorer one | Loaded: symbols; screens' mean freeze | 7,956; 385 | 7,264; 363 |
| Short chunks on the anypath, on a loaded path (at a headroom under 0.1) | Loaded: airtime in s; screens' mean freeze | 39.7; 363 | 38.8; 340 |
| Requesters are not polled, and short chunks get plain repairs | Short: symbols; failed viewers; freeze p99 | 5,409; 5; 925 | 4,271; 0; 475 |
| Pacing by the load | Crisis nights: emergency speech | 0.832 | 0.881 |

The last two rows each include other changes of their builds. Before this work, the loaded sample took 37.8 s of airtime, and its screens' mean freeze was 378. So the keyframe path is faster, but frees no airtime.

## After the paired nights

Traces of whole nights found these. Each was measured only on the nights named, once.

| Fault | Change | Before | After |
|---|---|---|---|
| Admission fills a path to a headroom of 0, so ordinary nights got short chunks. Guards' joins then need a pipeline for each chunk. A request also ended with a keyframe's last chunk, which can overtake the others. | Short chunks only below -0.12; a request ends with the next keyframe | Slowest mid-stream join of night 130: 479 | Join p99 of its first 18 s: 206 |
| A source counted its neighbors' recoded symbols as copies, and stopped after 23 of 28. Under a jam, they then exchanged that rank for 1 s. | A source ignores copies, is not slowed by the load, and continues until one neighbor is complete | Crisis night 107, first 29 s: 100 failed guards, join p99 2,251 | 4; 1,366 |
| A relay drops repairs while it has a backlog, so the chunks after a queued keyframe never arrived. | A new subscriber gets all chunks since the keyframe | `long-round-trip-joins`: 3 of 30 seeds fail (2 before this work) | 0 of 20 |
| A pinned feed's hold-offs aimed at an age of 550, which is not live. | 380 for its base layer | Not measured alone | |
| Symbols filled the queues of slow receivers, which lost probes. | The gap between symbols follows that queue | `CorridorRefusalTest`: `unreachable` for 5.6 s | Under 5 s on its 4 seeds, which may be chance |

The base share of `overload-no-signals` is 0.506 on 8 seeds, against 0.511 before this work and a limit of 0.5. Three seeds miss it, which is as many as its test allows.

## What failed

| Idea | Result |
|---|---|
| A corridor on every path | On a loaded path of 25 hops it took 40 to 70 frames for each part, and up to 1.4 s. A named hop lacks the anypath's diversity, and each replacement leaves a fork. Crisis nights failed 35% of their screens, against 27%. |
| Giving up a hop after 10 unanswered symbols | The hop had usually joined, and its answers were lost. One node started five corridors, and a keyframe of 24 parts took 1,750 frames. |
| Every elected candidate joins the corridor at once | Five or six joined within 2 ms, because they did not hear each other. |
| Polling every requester until it is complete | Three overlapping feeds and six restarts made 496 such answers, and twice the symbols. |
| A neighbor sends the keyframe to a booting guard unasked | Restart p50 of 208 against 189, with other changes. The guard cannot report its rank during its key check, so each neighbor sent until it gave up. |
| Viewers wait 40 for the flood before they ask, and the flood yields to the corridor | Guards' p99 of 115 against 93 |
| Gaps of 3.5 and 3 frames between symbols, not 2.5 and 1.7 | 10% fewer symbols; last screen p50 of 159 against 133 |
| Weighting a hop's link by 0.6 or 2; asking sooner when symbols only trickle in | No difference |

## CPU time

Thread CPU time on one core of an AMD EPYC machine. A node with a phone runs without the optimizing compiler.

| Parts of 1,296 bytes | Recode one symbol, us | Decode, us | The same without the optimizing compiler |
|--:|--:|--:|--:|
| 12 | 6 | 93 | 20 and 259 |
| 24 | 10 | 310 | 45 and 1,246 |
| 48 | 20 | 1,495 | 69 and 4,364 |

Checking a symbol's independence takes 1 to 8 us. The simulator charges the slower rate, 1.5 ns for each multiplied byte.

Eight real node processes in a chain carried 27 keyframes of about 10 parts. In wall-clock time, from a cold start:

| Operation | Count | p50, us | p90 | p99 | Longest | p50 for each byte, ns |
|---|--:|--:|--:|--:|--:|--:|
| Recoding a symbol | 6,125 | 14 | 26 | 222 | 4,572 | 1.4 |
| Decoding a keyframe | 217 | 129 | 353 | 1,498 | 3,854 | 0.9 |

Each node took 3.2% of a core. One of the 60 joins failed. Such a chain has no way around a shadowed link: in 8 simulated runs of it, 16 of 480 viewers failed, against 25 before this work.

## What stands in the way

- **A pipeline of broadcasts collides with itself.** A hop is about 16 m, and a sender is hidden from the hop after next, so a hop needs 1.5 to 2 transmissions for each part. A corridor passes a part every 4 to 6 ms, where the limit assumes about 2.5.
  Keyframes of over 20 parts on paths of over 15 hops are the screens' tail.
- **The key check is unchanged,** since a shorter one would weaken [revocation](revocation.md). A restarted guard that has overheard the keyframe starts at 151. Otherwise it needs a handshake before any neighbor answers it, and takes 190 to 330.
- **A mid-stream join** spends 20 to 70 on its routed request and 60 to 93 on the camera, before the first symbol leaves.
