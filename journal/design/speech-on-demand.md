# Speech goes to command only on demand

Figures are simulated, on the field profile, unless they say otherwise.

## Problem

Every talker pushed its speech to command, and emergency speech has no admission. A wall plays 16 channels. In `crisis/panic-voice`,
100 guards press the button within 5 s: the worst played talker had 0.40 of its speech, all 64 viewers of the first feed failed, and the
slowest alert took 3.2 s. A talker was also never told whether anybody heard it.

## Options

| Option | Verdict |
|---|---|
| A routed demand for each talker, as for video | Not built. It costs a packet for each talker and renewal, routes wander in a crowd that has just formed, and the first word waits a round trip. |
| Screens join the lease tree, as guards do | Not built. It needs no new message, but the join crosses the venue hop by hop before the first word, and gives up the push's recovery from breaks. |
| Flood the IDs of the played talkers, from ten talkers on (an earlier prototype) | It passes `panic-voice`. But every screen floods, each talk spurt changes the list, and a talker whose claim was lost is silenced. A recorder demands everything. |
| **Flood the selected talkgroups, once for each LAN; talkers push unless told otherwise** | Chosen. |

Why talkgroups and not talkers: the selection is known before anybody speaks and rarely changes, so routine speech needs no grace period and
no threshold of talkers. Only an emergency's own channel is selected after the press, hence its 0.7 s.

Why the default is to push: every failure then costs airtime and not speech. That covers a lost flood, a dead post, a second post that has not
yet spoken and a screen that has just booted. The one harmful state is a stale "no", which the repetitions after a change and the lifetime of 4.2 s bound.
A shorter lifetime would be worse in an overload, where three lost floods would make every talker push again.

Why no election: the lowest screen could have died a moment ago, and its LAN notices after 1.2 s. With staggered timers, the next screen is 15 ms later.

Why a recorder is only a listener up to 16 talkers: a live copy protects against a lost device, so it should have one whenever that is cheap. Private speech is
not footage, so its talkgroups are always selected.

The demand also lists the talkers that arrive in time. That makes it a receiver report, and the evidence for `talk_audience`. It is positive evidence on purpose:
a list of the starved talkers would omit those whose claim never arrived.

## Results

| `panic-voice` | Before, seed 1 | After, seeds 1 to 3 |
|---|--:|--:|
| Worst talker | 0.40 | 0.9995 to 1 |
| Failed viewers of 64 | 64 | 0 |
| Mean busy share | 0.39 | 0.16 |
| Slowest alert, ms | 3,188 | 142 to 310 |

Seeds 4 and 5 pass too. The demand floods take 0.45% of the airtime there.

| Paired with 4f563c45 | Before | After | 95% interval of the change |
|---|--:|--:|---|
| Worst emergency talker, 7 panic nights | 0.756 | 0.977 | +0.01 to +0.50 |
| The same, 2 evacuations | 0.842 | 0.792 | -0.10 to 0 |
| The same, 3 takeovers | 0.800 | 0.817 | -0.03 to +0.09 |
| Alert reach p99, those 12 nights, ms | 248 | 171 | -176 to +13 |
| Failed viewers, 12 ordinary nights, % | 0.76 | 2.07 | 0 to +3.7 |
| Join p99, the same, ms | 394 | 405 | -51 to +53 |
| Worst talker, the same | 0.999 | 0.997 | -0.005 to 0 |
| Screens' join p99, the same, ms | 363 | 538 | +80 to +179 |

Served feeds did not change on the six panic nights that were compared. Evacuations and takeovers lose their speech on the path to command, which this does not touch.

The last row looked like a real cost, because the five slowest joins had all become slower. The screens of an ordinary night select every zone, so the only
difference is about one flood a second. The mean change over all 36 feeds is 17 ms and the median 2 ms. The first feed of night 0, which had gone from 363 to 499 ms,
was rerun on three seeds with a build that differs only in when a screen shares its interest: 363, 333 and 215 ms before, and 341, 317 and 325 ms after.
That shows no mechanism, but is too small a sample to exclude one.

On ten real processes (wall-clock time, two shared cores, 19 talk buttons held), the first frame of a withheld channel reached a screen's client
44 to 118 ms after `set_talkgroups`, in six tries.

## The handhelds' own demand

`panic-voice` gives every listener its final channels from the start. With real presses and pages that select for themselves (100 presses in 5 s, as in `crisis/panic-pages`),
the mesh still collapsed. Command's 16 channels were not the cause. Each handheld played the three *newest* emergencies nearby, so the venue had about 2,000 changes
of selection a second, each of which built a tree to some 90 guards. No guard would have heard a whole word. Afterwards, neighborhoods were left with 19 different
channels, none of which the wall played.

A handheld now keeps a channel for the 10 s of its open microphone. Neighbors then agree with each other, and mostly with the wall, which prefers the oldest.

| Seeds 1 and 2 | Three newest | Kept for 10 s |
|---|--:|--:|
| Speech share | 0.62, 0.52 | 0.9999, 0.9999 |
| Worst talker | 0, 0 | 0.999, 0.997 |
| Most channels with a listener (seed 1) | 49 | 18 |
| Busiest radio in its worst 5 s (seed 1) | 90% | 57% |
| Airtime of voice symbols, joins, repairs and solicits, s (seed 1) | 62 | 8 |
| Alert reach p99, ms | 3,179, 3,195 | 324, 313 |

This changes what the pages ask for, and the simulated handheld with them. It does not make the mesh carry more: about 35 emergency channels with trees over one
neighborhood still overload it, because emergency speech has no admission. The price is that a fourth emergency within 10 s is not played on handhelds; its alarm still sounds.

## What remains of speech's airtime

At the busiest radio of `panic-pages` (seed 1, its worst 5 s, 61% busy), speech data is 27% of the airtime, floods of claims and camera announcements 4%, and demands 0.6%.
Joins, solicits and repairs of the trees are about 1%. The scenario passes on seeds 1, 3 and 4, the last with a recorder; the worst talker has 0.988 or more.

| Idea | Result |
|---|---|
| Repeat a claim on the guard's own emergency channel every 10 s, not 4 s, among many talkers (`speech-on-demand-claim-refresh.patch`, for c07e42d0) | Announcements fall from 2,237 to 1,836 ms, which is 1.1% of all airtime, and nothing in the worst 5 s: the floods of the press and the grant dominate there. A listener that misses those waits longer. Rejected. |
| Larger bundles | Not run. Among 15 talkers a chunk already has six frames: 480 bytes of speech in about 600, and 245 us of airtime. Eight frames would save about 8% of speech's airtime, for 40 ms of its 400 ms. |
| Cheaper trees in a dense crowd | Not built. In `panic-crush`, the trees are at most 4% of the busiest radio's airtime. Speech on the anypath is 45%, for the reasons in the path to command. |

The mean speech share of `regressions/jammed-cameras-voice` over seeds 1 to 12 went from 0.925 to 0.888, with a standard deviation of about 0.055 between seeds.
Its screen plays the talker, and the demands are 0.3% of its airtime. The two builds also differ in unrelated commits, and the cause was not found.

## What was wrong at first

- The first check on real processes showed 1 to 44 ms, which measured nothing: the demo records, so the one talker was never withheld.
- A player waits for a missing chunk until the next one is nearly too old. After withheld speech that would have delayed going live by up to 250 ms, so it does not wait for a long gap before its first chunk. Applying that to every long gap discarded the repairs after an outage.
- The guard learned that it was live up to 1.5 s late, because "heard" reached the announcing screen only in a beacon. A screen now shares it at the first chunk.
- `emergency-call` stopped overloading the mesh, since its screen played none of the 32 talkers. The screen now selects them all.
