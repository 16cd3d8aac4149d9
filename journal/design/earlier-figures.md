# Figures of earlier builds

The manual carried these figures long after the code that they measured was replaced. Its main table was of release 0.5.0, under the name of a commit (a976868) that a rebase had removed,
and a reader took it for the present. Repeating every run costs tens of core-hours, so the manual keeps what was measured again, and the rest is here, unchanged. The text below speaks of its own time.

## Revocation

Simulated time, seeds 1 to 3, before 0.5.0's video transport. The shares compare the frames of the second after the revocation with a run without one. The video share includes
enhancement frames, and varies by a few points between equivalent runs. Every alert of that second arrived.

| Scenario and time | Devices | Until the last sends with the new key, ms | Voice share | Video share |
|---|---|---|---|---|
| `match-night`, 17.9 s | 2,462 | 42 to 44 | 1.00 | 0.90 to 0.99 |
| `capacity-12`, 17.5 s | 2,462 | 46 to 60 | 1.00 | 0.96 to 1.01 |
| `uplink-island`, 4 s | 311 | 50 to 60 | 1.00 | 0.97 to 0.99 |
| `overload`, 31.9 s (90% jamming) | 11 | 26 to 206 | 0.94 to 1.00 | 1.00 or more |
| `overload`, 41.9 s (96% jamming) | 11 | 6 to 70 | 0.85 to 1.00 | None flows |

## The console

Figures predate 0.5.0's video transport. They are wall-clock, in headless Chromium 156 without a GPU, on a shared 32-core AMD EPYC virtual machine whose load average was 30 to 77.

Delays are over three emulated radio hops between real node processes, with no other traffic. The table gives three runs. A camera's sensor, a
microphone's driver and a display add their own delay.

| Delay | From, to | p50 ms | p95 ms | p95 goal |
|---|---|---|---|---|
| Camera to screen | A frame's capture time, to the animation frame that shows its barcode | 48, 56, 38 | 66, 74, 58 | 300 |
| Mouth to ear | The microphone track, to the audio output | 142, 151, 149 | 164, 155, 155 | 250 |
| Tap to picture | A tap on an alert, to the first picture of a running feed | 147, 143, 138 | 294, 309, 224 | 400 |

The wall is measured against a scripted node, with 2,400 guards, 10,000 alerts and their responses, 12 feeds of 720p, and ten new alerts a second.
The table gives the range of four runs.

| | Result |
|---|---|
| Loading, until all 12 tiles show a picture | 1.4 to 2.3 s |
| Interval between animation frames | p50 17 ms; p99 33 to 50 ms |
| A keystroke in the search | p95 31 to 69 ms |
| Pictures a second in each tile, of 30 | 18 to 21 |

Without a GPU, converting pictures to RGB limits the tiles, which then skip enhancement frames.


## Alerts

Measured on 0.4.0, before alert gossip. Simulated time, in milliseconds, from `./guardmesh sim scenarios/NAME.yaml --seed N --output DIR`. Each cell is the worst of the seeds.

| Scenario | `--profile` | Seeds | Saved, p99 | Reach, p99 | Reach, max |
|---|---|---|---|---|---|
| `match-night-field` | field | 1 to 5 | 66 | 156 | 228 |
| `match-night` | ideal | 1 to 5 | 84 | 148 | 423 |
| `faults` | ideal | 1 to 5 | 115 | 122 | 626 |
| `alert-storm` | ideal | 1 to 5 | 117 | 273 | 870 |
| `faults` | field | 1 | 84 | 154 | 546 |
| `alert-storm` (300 alerts in 2 s) | field | 1 | 129 | 329 | 2,128 |
| `backlog` (200 a second) | field | 1 to 3 | 83 | 325 | 969 |
| `backlog` | ideal | 1 to 3 | 74 | 282 | 599 |
| `regressions/muster-roll-call` (300 in one room) | field | 1 to 3 | 277 | 79 | 196 |
| `regressions/muster-roll-call` | ideal | 1 to 10 | 323 | 102 | 197 |

In `backlog`, the empty disk has all 10,000 alerts 2.4 to 2.8 s after its restart.

## Routing

Simulated time at commit eeb59ac0, from `./guardmesh sim scenarios/NAME.yaml --seed 1 --output DIR`. Airtime is the mean share of time for which a radio is busy.
An outage is a pair's longest wait for a ping; pings are 200 ms apart.

| Scenario, 2,462 devices | Airtime | Route outage, p99 |
|---|---|---|
| `idle-field` | 1.5% | |
| `idle` | 0.6% | |
| `cold-start` | 1.4% | 264 ms |
| `surge-routes` | 1.8% | 524 ms |
| `surge` | 4.1% | 643 ms |
| `surge` with `radio: {signals: false, sense_range_m: 32, base_loss: 0.05, shadow_share: 0.06}` and 1.5 ms of processing | 6.1% | 968 ms, so other seeds can exceed the limit of 1 s |

## Fixed scenarios of release 0.5.0

Figures are simulated time on the [network model](../../docs/internals/emulator.md), at commit a976868. The *ideal* profile is a disc radio with instant hosts; the *field* profile adds fading, interference and slow hosts.
No real radio has been measured.

A *join* is the time from a request to the first live frame; it is 0 if the picture was cached, and *uncached* is the p99 of the others. A *freeze* is a viewer's gap between frames.
A refused feed counts as frozen or as never joined, although its viewers get stills. *Enhancement* is the share of optional frames shown.

### Scenarios

`./guardmesh sim scenarios/NAME.yaml --seed N --output DIR`, with the range over seeds 1 to 3. No run violated a [checked promise](../../docs/reference/guarantees.md); the loss order is only a metric. The last column counts the seeds that miss a `require` limit.
[scenarios.md](../../docs/reference/scenarios.md) explains the scenarios, and [alerts.md](../../docs/internals/alerts.md) and [routing.md](../../docs/internals/routing.md) have those without video.

| Scenario | Join p99, ms | Uncached, ms | Freeze p99, ms | Live share | Enhancement | Feeds served | Voice | Missed limits (seeds) |
|---|---|---|---|---|---|---|---|---|
| `alert-storm` | 87-131 | 111-140 | 260-326 | 1.000 | 0.55-0.57 | 1 | 1.000 |  |
| `angles` | 128-171 | 138-197 | 465-575 | 1.000 | 0.18-0.20 | 4 | 1.000 |  |
| `angles`, field | 294-393 | 307-407 | 421-537 | 1.000 | 0.12-0.14 | 4 | 1.000 | `video_enhancement_share` (2) |
| `browse` | 354-543 | 354-543 | 496-512 | 1.000 | 0.35-0.39 | 24 | 1.000 |  |
| `browse`, field | 356-531 | 356-531 | 472-663 | 0.998-1.000 | 0.26-0.28 | 24 | 1.000 |  |
| `capacity-12` | 92-97 | 131-149 | 422-465 | 1.000 | 0.52-0.54 | 12 | 1.000 |  |
| `capacity-12-field` | 127-140 | 168-198 | 593-622 | 1.000 | 0.31 | 12 | 1.000 |  |
| `capacity-12-wide-sense` | 299-never | 339-never | 673-14,273 | 0.908-0.937 | 0.15-0.31 | 3-11 | 1.000 | `video_served_feed_count` (1) |
| `capacity-24` | never | never | 498-590 | 0.961-0.962 | 0.17-0.20 | 18-19 | 1.000 |  |
| `capacity-24`, field | never | never | 669-2,315 | 0.878-0.915 | 0.06-0.07 | 12-13 | 1.000 |  |
| `capacity-24-cells` | 99-120 | 124-186 | 682-795 | 0.999-1.000 | 0.44-0.45 | 24 | 1.000 |  |
| `capacity-24-cells`, field | 143-6,533 | 193-6,617 | 829-1,158 | 0.997-0.999 | 0.20-0.21 | 22-24 | 1.000 |  |
| `capacity-24-weak-cells` | 106-133 | 152-261 | 1,687-3,605 | 0.978-0.994 | 0.24-0.29 | 14-21 | 0.999-1.000 | `video_served_feed_count` (2); `voice_worst_talker_share` (1) |
| `capacity-6` | 90-94 | 105-135 | 316-389 | 1.000 | 0.64-0.66 | 6 | 1.000 |  |
| `faults` | 316-377 | 360-412 | 995-1,121 | 0.996-0.998 | 0.46-0.48 | 2 | 0.999 |  |
| `fight` | 141-170 | 144-183 | 212-221 | 1.000 | 0.59-0.61 | 1 | 1.000 |  |
| `fight-large-keyframes` | 254-361 | 257-374 | 210-217 | 1.000 | 0.56-0.59 | 1 | 1.000 |  |
| `fight-wide-sense` | 187-190 | 189-214 | 240-261 | 1.000 | 0.39-0.41 | 1 | 1.000 |  |
| `gate` | 150 | 150 | 168-170 | 1.000 | 0.75-0.89 | 1 | 1.000 |  |
| `regressions/grey-zone-chain` | 0 |  | 193-393 | 1.000 | 0.12-0.14 | 1 |  |  |
| `regressions/jammed-viewers` | 207-447 | 207-447 | 4,813-7,316 | 0.959-0.962 | 0.22-0.24 | 3 |  |  |
| `regressions/large-keyframe-joins` | 660-877 | 660-877 | 453-778 | 0.999-1.000 | 0.20-0.22 | 1 |  |  |
| `match-night` | 150 | 169-189 | 360-586 | 1.000 | 0.55-0.56 | 3 | 1.000 |  |
| `match-night-field` | 224-241 | 264-301 | 396-462 | 1.000 | 0.44-0.46 | 3 | 1.000 |  |
| `match-night-harsh` | 372-582 | 386-600 | 2,184-11,744 | 0.880-0.983 | 0.06-0.09 | 2-3 | 0.981-0.999 | `voice_worst_talker_share` (2) |
| `overload` | 72-229 | 72-229 | 30,089-30,766 | 0.570-0.599 | 0.23-0.25 | 0 | 0.904-0.956 |  |
| `overload-field` | 220-284 | 220-284 | 30,716-31,837 | 0.535-0.566 | 0.18-0.19 | 0 | 0.882-0.911 |  |
| `overload-no-signals` | 67-186 | 67-186 | 30,476-31,354 | 0.557-0.574 | 0.18-0.22 | 0 | 0.904-0.948 | `video_enhancement_share` (1) |
| `pinned` (0 of 3 seeds) |  |  |  |  |  |  |  |  |
| `regressions/refused-feed-resumes` | never | never | 15,676-16,055 | 0.582-0.632 | 0.08-0.09 | 6-7 |  | `video_screen_join_max_ms` (1) |
| `sector` | 242-337 | 259-337 | 379-1,208 | 0.999-1.000 | 0.56-0.59 | 1 | 1.000 |  |
| `sector-field` | 187-219 | 188-222 | 333-402 | 1.000 | 0.52-0.54 | 1 | 1.000 |  |
| `sector-slow-radio` | 366-459 | 366-466 | 1,049-2,030 | 0.989-0.994 | 0.00-0.01 | 1 | 1.000 |  |
| `supervisors` | 321-432 | 450-655 | 392-428 | 1.000 | 0.31-0.38 | 1 | 1.000 |  |
| `supervisors`, field | 488-529 | 571-928 | 400-449 | 1.000 | 0.23-0.27 | 1 | 1.000 |  |
| `surge` | 64-91 | 79-94 | 341-352 | 1.000 | 0.39-0.46 | 1 | 1.000 |  |
| `surge-field` | 121-183 | 131-185 | 386-460 | 1.000 | 0.28-0.30 | 1 | 1.000 |  |
| `talkgroups` | 78-138 | 85-221 | 211-237 | 1.000 | 0.47-0.50 | 1 | 1.000 |  |
| `uplink` | 0 |  | 170-225 | 1.000 | 1.00 | 1 |  |  |
| `uplink-failure` | 0 |  | 297-328 | 1.000 | 0.95-0.97 | 1 |  |  |
| `uplink-island` | 44-122 | 57-124 | 262-375 | 1.000 | 0.66-0.84 | 1 | 1.000 |  |

### Misses

| Scenario | What happens |
|---|---|
| `capacity-24-weak-cells` | Nearly all feeds are admitted. The screens then get many of them with gaps, and a talker is heard only in part. |
| `capacity-12-wide-sense` | Radios sense much farther than they decode and report no busy time, so too many feeds are admitted, and then interrupted. |
| `regressions/refused-feed-resumes` | After an overload, a refused feed can take 2 s to reach command. |
| `overload`, `overload-no-signals`, `pinned` | Under a jam of 80% or more they are at their limits. Each misses on some seeds. |
| `match-night-harsh` | A talker's speech expires before one fading link on its way to command ([journal](media-misses.md)). |
| `angles` on the field profile | Enhancement is 0.118 to 0.120 on two seeds, just under its limit. Not traced. |

**Many cameras that start within two seconds can interrupt the feeds and the talkers that were being served,** above all under a jam. See the [load sweeps](../../docs/reference/guarantees.md#chaos).
[`plan --feeds N`](../../docs/operating/planning.md) simulates your own venue, and suggests wired radios that raise its capacity.

### Talkers

`tools/sweep/talkers.sh N PROFILE DIR` writes the scenario: 128 guards, and one talkgroup for each talker. *Served* is N times `talk_floor_share` times `voice_share`,
as the mean of seeds 1 to 3 at commit f3445ac. It counts speech delivered, so it includes talkers who are heard only in part.

| Talkers offered | 1 | 8 | 16 | 24 | 32 | 48 | 64 |
|---|---:|---:|---:|---:|---:|---:|---:|
| Served, ideal | 1.0 | 8.0 | 16.0 | 24.0 | 24.0 | 26.7 | 37.4 |
| Served, field | 1.0 | 8.0 | 16.0 | 16.5 | 17.2 | 19.5 | 27.9 |

## Random nights at 0b62c46b

Simulated, on ordinary nights 21000 to 21089 and crisis nights 21000 to 21053, each run once. No night broke a promise. Only night 21039 led to a fix, and none was used for tuning.
The crisis nights ran on 0b62c46b, and the ordinary ones on that commit with the unmerged [camera rank](first-camera-rank.md). Release 4f563c45 ran the first 54 and 42 of those nights. A figure in bold misses its limit.

| Ordinary nights | Now | 4f563c45 | Limit |
|---|---:|---:|---:|
| Join p99, ms (95% interval: 196 to 240) | 215 | 381 | 220 |
| Screens' join p99, ms | 264 | 1,082 | 300 |
| Join over its path's limit, p99 | **3.8** | | 3.5 |
| Freeze p99, ms | 1,088 | 1,973 | 1,200 |
| Failed viewers, % | 0.39 | 2.7 | 0.7 |
| Failed screens, % | **2.2** | 8.3 | 1.5 |
| Served of 3 | 3 | 3 | 3 |
| Served of 6 | **5.67** | 5.56 | 5.7 |
| Served of 14 | **7.4** | 7.2 | 9 |
| Visible of 14 | 13.9 | 12.0 | 13.5 |
| Broken feeds, % | 4.6 | 8.4 | 6 |
| Enhancement share | **0.332** | 0.358 | 0.35 |
| Worst talker's share | 0.9969 | 0.9990 | 0.995 |

| Crisis nights; a triple is panic, evacuation and takeover | Now | 4f563c45 | Limit |
|---|---:|---:|---:|
| Join p99, ms (95% interval: 253 to 3,420) | 994 | 3,695 | 1,000 |
| Failed screens, % | 14.5 | 51 | 15 |
| Failed viewers, % | 1.7; **9.6**; 1.1 | 33; 62; 14 | 4; 8; 1.5 |
| Visible, % | 98; **67**; 100 | 15; 19; 50 | 92; 80; 92 |
| Served, % | **45**; 47; 90 | 15; 18; 50 | 60; 35; 88 |
| Worst emergency talker's share | 0.97; **0.91**; 0.99 | 0.81; 0.69; 0.88 | 0.93; 0.95; 0.96 |

With the camera rank, on the nights that both builds ran, every crisis share above is better, with a paired 95% interval that excludes 0. The enhancement share is the only score that is worse by that test.

## Random nights at 3d2f0868

Simulated, with each night run once and none used for tuning. No night broke a promise. A figure in bold misses its limit, and a star marks a difference from fb53f2fd whose paired 95% interval excludes 0.

| Sample | Build | Ordinary nights | Crisis nights |
|---|---|---|---|
| A | 3d2f0868 | 31101 to 31118 | 31101 to 31115 |
| B | About 0591d03b, which gave a [choked cell](cell-offload.md) first to the feeds that it could make *served* | 31002 to 31037 | 31002 to 31031 |

| Ordinary nights | A | A at fb53f2fd | B | B at fb53f2fd | Limit |
|---|---:|---:|---:|---:|---:|
| Join p99, ms | **235** | 236 | **233** | 230 | 220 |
| Screens' join p99, ms | 246 | 265 | **316** | 262 | 300 |
| Join over its path's limit, p99 | **4.1** | 4.1 | **3.9** | 4.0 | 3.5 |
| Freeze p99, ms | 873* | 1,031 | 840 | 925 | 1,200 |
| Failed viewers, % | 0.21 | 0.25 | 0.06 | 0.12 | 0.7 |
| Failed screens, % | 0 | 0 | 0 | 0 | 1.5 |
| Served of 3 | 3 | 3 | 3 | 3 | 3 |
| Served of 6 | 5.83 | 5.5 | 5.83 | 5.5 | 5.7 |
| Served of 14 | 9.0* | 7.3 | 9.4* | 7.8 | 9 |
| Visible of 14 | 14 | 14 | 13.9 | 14 | 13.5 |
| Broken feeds, % | **8.5** | 5.9 | 5.6 | 4.4 | 6 |
| Enhancement share | **0.27**\* | 0.32 | **0.29**\* | 0.33 | 0.35 |
| Worst talker's share | 0.9984 | 0.9989 | **0.9946** | 0.9942 | 0.995 |

| Crisis nights; a triple is panic, evacuation and takeover | A | A at fb53f2fd | B | B at fb53f2fd | Limit |
|---|---:|---:|---:|---:|---:|
| Join p99, ms | 211 | 532 | 878 | 5,523 | 1,000 |
| Failed screens, % | **19** | 14 | **17** | 17 | 15 |
| Failed viewers, % | 0; **14**; 0.3 | 0.3; 14; 0.5 | 0; **9.0**\*; 0.6 | 0.1; 19; 0.8 | 4; 8; 1.5 |
| Visible, % | 100; **60**; 96 | 100; 53; 100 | 98; **67**; 96 | 98; 58; 96 | 92; 80; 92 |
| Served, % | **57**\*; 47; 88 | 40; 33; 84 | 63\*; 62\*; 88 | 45; 43; 86 | 60; 35; 88 |
| Worst emergency talker's share | 0.98; **0.89**; 1.00 | 0.98; 0.91; 0.99 | 0.98; **0.92**; 0.99 | 0.98; 0.90; 0.99 | 0.93; 0.95; 0.96 |
