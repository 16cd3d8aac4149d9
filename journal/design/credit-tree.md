# The credit tree

## Problem

With anypath to command, the first build still served only 3.7 of 14 feeds, and 48% of the viewers failed. The lease tree sent about 24 frames for each base datagram under load,
where an oracle that knows every link needs 8.7. Each viewer had a parent, and each parent sent whole chunks, although on a fading radio a viewer overhears
parts of a chunk from several forwarders. An interruption also started a storm of solicits and flooded feed requests.

All figures are simulated, on the field profile. *Tree cost* is the tree's frames for each base datagram that a camera produced.

## Design

No device has a parent. One that lacks symbols asks its neighborhood, and whoever answers gains *credit*: the share of later chunks that it sends unasked.
Credit decays without requests. The forwarder set and each forwarder's redundancy thus follow the real losses. Voice keeps the lease tree, since it has no time to ask.

## What each part gains

Rows differ from their baseline in one setting. With 15 to 25 loaded nights, differences under 0.5 feeds or 4 points of failed viewers are noise.

| Change | Without | With |
|---|---|---|
| The credit tree as a whole, with its first retuning | Tree cost 23.5, 3.7 of 14, 48% of viewers fail | 11.8, 5.2, 18% |
| Credit decays faster in overload | 4.3 of 14, 21% fail | 5.2 and 18%; at five times the normal decay, 6.0 and 12% |
| Keyframes are sent whole along the requester's path, with a little extra redundancy | Join p99 557 ms, 18% fail | 380 ms, 10% |
| The same, for late joiners alone | 17% of them take over 400 ms | 8.5% |
| A forwarder that nobody asks skips chunks that it has overheard 1.6 times (30 overload nights) | At 2.5 times, and with less enhancement: 1.75% fail. At 1.2 times: 4.2% | 1.5% |
| Only a device nearer the source gains credit, and a prune starts a probe | Relays keep each other forwarding after the last viewer has left | The branch ends |

With three feeds the tree cost is 9.1 to 10.9 for all of 23 settings tried (gain, decay, staggering, waits and weights), against the oracle's 8.7. **The tree is within about 10 to 25% of its roofline, and tuning does not move it.**
The settings trade requests for freezes instead: a leaf that waits 300 ms has a freeze p99 of 1,045 ms, and one that waits 120 ms has 613.

## What failed

| Idea | Result |
|---|---|
| A longer election among the holders (50 ms), so that fewer answer | 6.7 keyframes for each feed instead of 3.7, and 17% fail instead of 10%: repairs came too late |
| A shorter one (18 ms) | 5.2 of 14 instead of 6.2: hidden holders answer together |
| Late answers and fast retries at every depth, which long branches need | Tree cost 26 instead of 11.5, and 5.0 of 14. They now apply from nine hops on. |
| Full credit for each routed branch in overload | It doubled the tree's cost just when airtime was short |
| Express keyframes along the whole path of a request | They harmed long branches. They now need data nearby. |
| Enhancement in proportion to the credit | No gain: a part of a frame is useless, and enhancement is rarely repaired |

## A slow receiver

`BottleneckTest` limits what each device receives to 1.8 Mbit/s. The first credit tree showed 0.71 of the base frames there (12 seeds), and the test needs 0.8.

The wrong guess was that overheard copies fill the receiver's queue. Less credit, fewer copies, longer elections and a longer memory of the queueing delay gave 0.63 to 0.76 in 19 combinations.
Two of them passed the test's own seed, which is why each was run on 12. The queues then showed that base video never overflowed.
The link layer read the limit as a fourfold slowdown, and together with the utilization it stretched every timeout tenfold, to 250 ms. Repairs then missed the next keyframe.

A plain limit of 2 in timeouts then failed under real jams: `pinned` missed on 8 of 8 seeds, and lower limits broke an alert's deadline. So the limit applies only to the part of the slowdown that the channel's busy time does not explain.

| Limit on the slowdown | Base frames shown |
|---|---|
| None | 0.71 |
| 2, in backoffs | 0.67 |
| 2, in burst durations | 0.80 |
| **2, in timeouts** | **0.99** |

## Thin chains

`FixedRadioTest` joins an island through two repeaters. It missed its live share on 24 of 60 seeds, where the lease tree missed on 4 of 30. A chain has no siblings to make up for a loss, like a long branch,
but the rules for branches began at nine hops.

| Applied at every depth | Seeds missed of 60 |
|---|---:|
| Nothing | 24 |
| A relay's credit decays slowly | 20 |
| Requests are urgent | 17 |
| Late answers | 26 |
| Retries do not back off | 23 |
| All four | 11 |
| No enhancement at all | 18 |
| One more symbol in each answer | 25 |

All four now also apply from two hops on, where at most six devices contend: 12 of 60. Limits of 5 to 8 devices gave the same. Some of those equal variants fail another test's fixed seed, and the one that fails none was taken.

## Jams

`overload`, `overload-no-signals` and `pinned` are close to their limits, and missed them on 8, 10 and 11 of 20 seeds; 0.4.0 rarely did. The suite's seed passes, so **the suite does not show this regression.**
In `pinned`, the feed freezes for 1 to 5 s while a jam leaves 8% of the airtime. Longer timeouts, longer backoffs, slower bursts, custody instead of anypath, and no previews did not help.

## Joins

The goal is a p99 of 250 ms; about 2% of the joins take longer. They are late joiners (median about 180 ms), who need a request to the source, a new keyframe and its way back,
and restarted viewers (median about 280 ms), who first spend 150 ms on the key check. The [roofline](remaining-goals.md#the-joins-roofline-on-the-field-profile) for a late join over a long path is about 170 ms without any loss.
Shortening the key check would weaken revocation, so it stays.

## Distant joins

`browse` and `supervisors` had joins of 1.2 to 2.2 s. The guess was the time that a request and a keyframe take to cross the venue, or the limit on keyframes. Traces showed neither: a request crosses 25 hops in about 15 ms.

| Cause | Fix |
|---|---|
| A request has room for three whole chunks, oldest first. A new branch kept asking for old chunks that no neighbor held, and never for the newer keyframe. | A usable keyframe supersedes older chunks as soon as it is known. |
| A viewer that had overheard the feed seconds earlier asked for the expired chunks after that. | Only recent symbols set the first chunk. |
| A pause in command's ticks elects a needless bridge, up to 17 times a run. An uplink costs as much as eight hops, so requests and demands took the choked cell, for 0.4 to 1.2 s. A former bridge also stayed a link while it probed. | A bridge carries routes only after 1 s of isolation, and until it resigns. The needless isolations lasted at most 360 ms. |
| A camera's first, one-hop announcement had a watched feed's rank. In a crowd the next comes seconds later, so unwatched neighbors used up a watched feed's allowance, and it was refused for 2 s. | A camera starts as unwatched. |

A higher cost for uplinks was not tried: after a real split, distant nodes with old link state would prefer the broken mesh path.

| Slowest join, ms | Before | First two fixes, and no former bridges | Delayed routes | First announcement |
|---|---:|---:|---:|---:|
| `supervisors`, seed 1 | 1,535 | 332 | | |
| `browse`, seed 1 | 1,364 | 1,442 | 452 | |
| `browse`, seed 2 | 2,107 | | 2,107 | 435 |

With all fixes, the slowest join is 285 to 499 ms in five runs of `browse`, and 322 to 631 ms in six of seven runs of `supervisors`, over both profiles. The seventh (field, seed 2) has 1,481 ms.
That viewer has a picture after 708 ms, but frames take 450 to 700 ms over its 35 hops, and count as live only up to 500 ms.

On a strip of 240 guards, the first two fixes took the distant joins over 1 s from 10 of 187 to none, with 4% fewer keyframes and as many symbols.

One screen at the end of a corridor (`SplitCommandTest`) missed its live share on 18 of 80 seeds. A hop of a thin chain is always urgent, so its supplier took it for a new viewer and ignored its gap.
A named supplier that had left the tree also did nothing.

| Change | Seeds missed |
|---|---:|
| The gap is fetched | 6 of 200 |
| **... and a named supplier rejoins** | **0 of 200** |
| ... or instead gains credit for any smaller depth | 2 of 200 |
| ... or instead forwarders do not defer to deeper requests | 10 of 200 |
| Only: the source sends whole chunks, or its credit decays slowly | 22 and 27 of 120 |

`pinned` now misses 12 of 30 seeds instead of 20. `overload-no-signals` misses 43 of 80 before and after, but the suite's seed became one of them.
About ten equivalent variants all failed that seed or that of another jam scenario, so the simplest was kept. Parity, retries and earlier requests for enhancement did not raise its share.

With 120 kB keyframes, 3 of 800 joins still take over 1 s (4 before). Those that were traced had keyframes of 29 to 37 chunks, which arrive at 20 to 30 ms each.

## Deleted

Sibling and chain rules for parents, prepended forwarders, and the venue-wide flood of a feed request. The lease tree's joins and solicits no longer run for video.
