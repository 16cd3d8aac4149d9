# The slowest joins

All times are simulated. Comparisons have 1 to 16 seeds, as stated; differences under about 10% are noise.

## Who is slow

`match-night`'s join p99 had risen from 133-163 ms in 0.3.0 to 233-294 ms. Grouping the joins by viewer showed why: 8 of its 638 joins, and 10 of
`sector-field`'s 164, are guards that restart. They are the whole p99. On the field profile such a join ran in sequence:

| Step | Ends at, ms |
|---|---|
| The key check, in which every datagram was dropped | 150 |
| A neighbor has verified the guard, and its request reaches the source | 190 |
| The camera makes the keyframe | 270 |
| The keyframe has arrived and been repaired | 320-460 |

| Option | Verdict |
|---|---|
| A shorter check, or one that ends when neighbors confirm the key | Weakens [revocation](revocation.md). |
| Send the feed request during the check | Tells a revoked device who watches whom. |
| A keyframe every second | Every viewer pays all the time. |
| A hint without content, on which the neighbors request keyframes (chosen) | Reveals one bit. It does not help a screen, or a guard whose neighbors do not watch the feed. |

| Restarted viewers in the sector, mean join in ms (2-4 seeds) | Ideal | Field |
|---|---|---|
| Before | 282 | 378 |
| The hint, neighbor sensing during the check, and then a fetch from caches | 311 | 260 |
| ... symbols buffered during the check | 162 | 235 |
| ... forwarders answer a hint with an echo, so that their symbols can be dated | | 217 |
| ... enhancement pauses when the keyframe is requested, not when it is made | | 197 |

The first step made the ideal profile worse: ten guards that know nothing of their links fetched at once, from poor holders.

No gain: shorter waits for the parent, batched requests, unpaced repairs, longer retry timeouts, parity on keyframes in the tree, and dropping the enhancement that
precedes a keyframe. A trace also showed neighbors requesting chunks every 4 ms that the source had advertised and queued. Adverts now omit those, which took the p99 of
joins at a camera's start from 123 to 100 ms on the ideal profile, and changed nothing on the field profile (one seed, 1,500 joins).

## Large keyframes

| `regressions/large-keyframe-joins` | Mean of the slowest join, ms | Seeds over 1 s |
|---|---|---|
| Before | 899 | 2 of 9 |
| Enhancement pauses for the whole transfer; a gap in a cached start is given up early | 893 | 5 of 12 |
| ... and custody along the tree's forwarders | 830 | 3 of 12 |
| ... or no chain parity beside the path to command | 802 | 3 of 12 |
| ... or a pause of 3.5 bursts between chunks, not 2 | 748 | 0 of 12 |
| All, with a pause of 4 and a spare repair symbol | 711 | 1 of 25 |
| The same at ee3262f | 714 | 0 of 25 |

The slack is small: the slowest of the last 25 seeds took 987 ms. A 200 kB keyframe needs 700 ms across nine hops, and is then too old to count as live.

The screen's join took up to 2.3 s for another reason. The unwatched feed's first keyframe was refused, its next chunk was refused again, and the tripled hold outlasted
the screen's demand. Speculation now stops at the first refusal, and the first request clears the hold.

## Long paths

The airport's tunnel is about 35 hops from command. In a cut-down airport with one other feed, 42 camera starts gave:

| Change | Median, ms | Over 600 ms |
|---|---|---|
| None | 330 | 5 |
| Three parity symbols on a keyframe's chunk | 354 | 5 |
| Two | 294 | 5 |
| ... and data in each repeated offer | 319 | 3 |
| ... or shorter hops | 327 | 4 |
| ... or shorter claim timeouts | 312 | 3 |
| ... or no enhancement at all (the bound) | 271 | 0 |
| ... or none for command within 150 ms of an overheard keyframe | 279 | 1 |
| The last, and none within 400 ms of a camera's announcement | 274 | 0 |

I had guessed that loss on long links was the cause, and it was other chunks. With the last rule, the second parity symbol gained nothing (mean 288 against 291 ms), and is not kept.
The rule costs enhancement: 0.606 to 0.576 in 15 s of `match-night-field` with three starts, and about 0.18 to 0.16 on `angles` (2 seeds each).

## Enhancement on the field profile

On the first 11 s of `sector-field`, 6 seeds vary by about 0.03, and runs without a change gave 0.66 and 0.72.

| Change | Enhancement share | Kept |
|---|---|---|
| Credits: a forwarder sends fewer symbols for each that it has overheard | 0.71-0.72, with more repairs | no |
| Hidden forwarders take one of three slots, at random | 0.67 | no |
| ... and keep a slot until it causes repairs | 0.70 | no |
| A spare symbol on weak links | 0.69 | no |
| No repair of a frame that playout has passed, no chain parity beside the path to command, and adverts without queued chunks (12 seeds) | 0.77 | yes |
| ... and custodians preferred as suppliers | 0.77 | no |
| ... and later, slower requests | 0.77, with 3% less airtime and slower joins | no |
| ... and longer waits with five requests | 0.74 | no |
| ... and no screen watching | 0.73 | |

The gain did not carry over to the whole scenario. Without shedding, that uses a quarter more airtime for the same share, so collisions are the limit.
Removing the path to command gains nothing either, because the viewers use its symbols.

## The age of a frame

Playout's wait of 80 ms behind a gap is 40% of the median age on the field profile. It is kept for what it gains:

| Wait | Median age, ms | Enhancement share |
|---|---|---|
| Always (kept) | 90 | 0.770 |
| 30 ms, or 80 ms if part of the missing frame has arrived | 74 | 0.745 |
| Only if part of it has arrived | 66 | 0.735 |
| Never | 58 | 0.08 lower, on other seeds |

## Result

At 94a05dd, against the published figures before this work:

| Scenario | Seeds | Join p99 before, ms | After | Uncached p50 | Uncached p99 | Enhancement before | After |
|---|---|---|---|---|---|---|---|
| `match-night` | 3 | 233-294 | 150 | 38-40 | 150-206 | 0.91-0.92 | 0.89-0.91 |
| `match-night-field` | 4 | 392-434 | 206-259 | 57-67 | 276-384 | 0.63-0.66 | 0.54-0.60 |
| `sector-field` | 5 | 383-459 | 197-296 | 47-73 | 233-305 | 0.69-0.74 | 0.66-0.77 |

The key check is now the ideal profile's p99, so 100 ms needs a shorter check, and also first keyframes at command within about 115 ms (now 114-158).
Most of the fall in `match-night-field`'s enhancement came from limit reports that kept its screens at the base layer for 10 s at a time. The probable cause, cost floods that
read as breaks, was changed in 8f44cda; these figures precede it.
