# Locating guards from the mesh

All figures are simulated, on the field profile. No real radio was measured. Errors are median / p90 in metres, and *coverage* is the share inside the stated 90% radius.

## The problem

A guard walked 62 m from the post and raised an emergency. Dispatch chose guards 51 to 62 m away, and ranked the two at 6 m last, because indoors every position was the post.
The limits: p90 of 6 m for displaced guards (goal 4), 9 m walking or without signal strength (6), 20 m in a muster (10), 85% coverage in each, a position 1 s old at command, and 0.3 points of idle airtime.

## Where to compute

The first plan was to send each device's 12 strongest neighbors in roll call, and to solve jointly on every screen. A numerical study of that gave a p90 of 3 m for displaced guards, and
12 to 19 m with a coverage of 4 to 51% in a muster. It assumed that every report arrives at once. I chose to let each device solve for itself, and **did not build the joint solver.**

| | On the screens | On each device |
|---|---|---|
| Input | 12 neighbors, every 6 s, 5 to 15 s late | All neighbors, every second |
| Roll call (calculated) | 31 bytes in every report: 12 kB/s into command with 2,400 guards, which is the forwarder's whole budget | About 12 bytes in one report of six |
| Handheld and export | Need a screen, or a second estimator | Read the signed record |
| A screen's cost | 1 to 4 s for each solution in the study | None |

To price the screen's input, I gave the device's estimator only that input, without the delay. A joint solver would do better than these rows, because it also sees the anchors' reports of a crowd.

| p90, replayed | Four musters | Standing, two nights | Walking |
|---|---|---|---|
| As built | 5.5, 5.1, 7.4, 4.9 | 3.8, 2.5 | 5.2, 4.1 |
| Only 12 neighbors | 79, 58, 76, 71 | 4.1, 2.7 | 5.2, 4.4 |
| Only every 6 s | 33, 9.1, 12, 20 | 5.5, 3.9 | 10.5, 10.4 |
| Both | 74, 51, 70, 65 | 6.7, 3.9 | 10.7, 10.6 |

In a crowd, the 12 strongest neighbors are all displaced too. The information is in the faint ones.

## Tuning

I recorded each device's tallies for each second of 14 nights of about 750 guards and two small grids, with exponents of 3.2 to 3.8, and replayed them through a prototype of `Locator`. The range
models are fits to tables of true distance against strength, delivery and overlap. Each row changes the one before it, on two musters, unless it names others.

| Step | p90 | Note |
|---|---|---|
| Anchors by their neighbors' posts; others use only neighbors with a smaller radius | 31, 15 | Radii counted up, and guards who had stayed inside the crowd never regained anchor status |
| The same, told who is at a post, and with 11 s of memory | 5.9, 5.2 | So the problem is to identify anchors, not to solve |
| Not told; the post is tested against anchors only, averaged over time | 11.7, 7.0 | |
| Depth 0 needs 8 votes of 10, not 6.5 | 7.2, 9.2 | 9 of 10 was worse on four musters of five |
| Calibration at the post, not at the estimate | Small grid: guards at posts 7.3 to 2.3 | At an edge, scale and estimate drifted outwards together. Large venues had hidden it. |
| Calibration bias of 0.07 | Without signals, exponent 3.2: 18.5 to 10.2 | Measured together with no calibration away from the post |
| Anchors of equal depth count, 28 anchors, 5 others | Five musters: 5.2 to 7.3 | From 5.4 to 11.2 |
| The radius grows with the misfit | Coverage while a crowd runs: 51% to 71-81% | With a usual misfit of 0.7; 0.8 is used |
| No other estimates, only anchors (not adopted) | Four musters: 0.4 to 1.4 m worse | |

Without signal strength, **my wrong guess was that the nearest neighbors matter most.** They all deliver everything. The deviation of the distance's logarithm is 0.5 for a clean link and 0.2 for a lossy one.
Using 100 neighbors in place of 30, with that variance and a lower weight on overlap, took a night with exponent 3.2 from 22 m to 9.5 m. Overlap follows a move only after about 7 s, and is wrong at the edge of a crowd.

An evolution strategy over 15 constants finished two generations on the busy machine. The constants come from manual steps.

## The first unseen nights failed

On 16 new nights, standing guards had 4.0 m and walking ones 4.7 m, but musters with signal strength had 23.5 m, with a coverage of 85%. One night of six, with exponent 3.04, had 34 m and 53%; the others had 7 to 13 m.
A tuning night failed likewise. In both, six to eight guards who had moved about 25 m together confirmed each other as anchors, and held the whole crowd there.

**I blamed the depths, and was wrong.** None of these fixed it: a higher percentile of depths, only lower depths, an anchor radius that grows with depth, a stricter vote, a weaker prior for the post, lighter tails.
The limit of the 28 nearest anchors had cut off the distant ones, which are the true ones.

| p90 in the two failing musters, replayed | Exponent 3.04 | Exponent 3.78 |
|---|---|---|
| 28 anchors | 33 | 26 |
| 100 anchors | 31 | 3.5 |
| And the scale grows with the range, as under another exponent | 33 | 3.8 |
| And an anchor's cost limit is 3.5, not 2.5 | 12.6 | 4.5 |

The first night is bistable, so its last row may be luck. Eight further nights then gave the figures in [docs/location.md](../../docs/operating/location.md#accuracy): 9.2, 5.5 and 12.7 m in three musters, and 24.5 m in one without signal strength.

## Cost

Measured with 28 anchors. `idle-field` is 1.93% busy against 1.79% in release 4f563c45, and its busiest radio 4.23% against 3.83%. Its simulation took 230 against 243 CPU-seconds, in one run each on a busy machine.
In nine crisis nights, adverts took at most 0.15% of the time on air, and all of roll call 0.6 to 2.7%. Against the release on the same nights, three of each kind, the join p99 was 3.9 against 5.0 s and failed screens 57 against 62%.
The worst emergency talker's share fell from 0.93 to 0.79 in the panics, and from 0.859 to 0.854 in the evacuations. Three nights cannot tell that from chance, and the builds also differ in other commits.

## The map lags

Roll call takes 5 to 10 s. With a change sent in two periodic reports, the map's p90 in a muster was 47 m with a coverage of 47%, on four nights. I then added early reports, four repetitions,
and a wider radius in areas that many guards leave: 41 m and 69%, on six other nights and with a later estimator. **I did not measure these three separately.** The musters' guards run at up to 5 m/s, so 8 s are 40 m.
Sending every move at once would fix it, and would spend airtime in the crisis. Only open emergencies get that.

## Moves do not wait for beacons

The map's error was nearly all delay: the devices had 5 m where it had 20. A joint solver on the screens would get the same late reports, so I again did not build it. Every changed position is now an urgent report, which replaced the early report.

| Map's p90 and coverage | Muster of 290 guards | Walking, 204 guards | Roll call's share of the muster's time on air |
|---|---|---|---|
| Before | 20.5 m, 82% | 10.2 m, 91% | 1.07% |
| Urgent, with a timeout of 0.9 s | 13.4 m, 94% | 6.8 m, 94% | 2.49% |
| With the usual timeout of 1.65 s, and a change from 12 m at most (chosen) | 12.6 m, 96% | | 2.18% |

The short timeout expired before an acknowledgement's repetition, and made duplicates. A test over 12 hops then found two more delays: any batch postponed the next urgent one, and a periodic report that first saw a change sent it slowly.
On unseen nights the map then had 6.5 m walking and 13.2 m in a muster.

`idle-field` was 2.08% busy, against 1.93% before. I nearly added a higher threshold for urgent reports, but roll call's airtime had only gone from 1.11 to 1.20 s of 36. The rest was gradient adverts and link state, from other changes.

## A muster without signal strength

A replay showed two causes. When the channel saturated, every beacon seemed to come from far away, and a crowd drifted 45 m in 12 s. Before that, the estimates of a crowd scattered twice as widely as the crowd.

| Device's p90, replayed | 900 guards | 290 guards |
|---|---|---|
| Before | 43.0 | 17.3 |
| Keep the estimate above 75% utilization | 19.0 | |
| Move halfway to the mean of the displaced neighbors | 25.2 | |
| Both (chosen) | 13.9 | 14.0 |
| Both, with a weight of 0.3 and smoothing over time | 15.6 | |

An unseen night gave 11.4 m, and 20.2 m on the map. The cost is that an emergency on a saturated channel can carry an older position.

## Open venues without signal strength, at first

With an exponent of 3.0, standing guards had 18.5 m. Only 72% of the guards were anchors before anybody moved, because the scale had not converged. The crowd's mean adds about 1.6 m there for guards at their posts.
**A faster calibration is the obvious fix, and I rejected it.** A gain of 4/(n+4) gave 97% anchors and took guards at their posts from 12.0 to 6.5 m, but the two musters above went from 14 to 24 and 32 m. A scale that is too small had been
hiding a bias in crowds. A venue converges within minutes even at the slow gain, so **real musters may be worse than these nights, whose warm-up is seconds.** That bias is the next thing to find.

Walking in a corridor 20 m wide stayed at 11.4 to 13.4 m under seven changes of the windows, the lag and the overlap's weight. Its estimates collapse to the center line.

## Fitting the reach

**The limit was the estimator, not the radio.** With 6 dB of shadowing and fading, an exponent of 3 and one anchor in 40 m², the Cramér-Rao bound of a single round of beacons is about 1.8 m on each axis, whatever the range (calculated).
The estimator turned each delivery ratio into a distance, which pulls all of them towards the mean. It then kept the 100 "nearest" anchors, which are the lucky ones, and could not follow a reach that falls from 31 to 22 m under load.
`DeliverySolver` instead predicts each anchor's ratio from the position and the reach, and fits both.

I replayed the recorded tallies of six nights (seeds 0, 8 and 24, and the musters 1, 17 and 49).

| Device's p90, replayed | Standing (0, 8, 24) | Walking | Musters |
|---|---|---|---|
| Before | 9.4, 4.4, 8.6 | 11.9, 7.7, 10.3 | 17.3, 8.5, 20.5 |
| The fit, also on a saturated channel | 5.6, 4.0, 6.0 | 7.6, 6.3, 7.2 | 16.8, 11.1, 15.9 |
| And a slower estimate on a busy channel (chosen) | 5.6, not run, 6.2 | 7.6, not run, 8.2 | 13.1, 11.7, 16.3 |
| The same with five other estimates as references | 5.6, 4.0, 5.9 | 7.7, 6.2, 7.7 | 15.9, 14.1, 19.8 |

What failed, on seeds 0 and 1: other estimates in place of `CrowdPrior` (a muster of 46 m); a prior at the centroid with a quarter of the reach (standing 10.1 m, because guards at an edge are pulled in); a window of 2 s (7.2 m).
A crowd's remaining error is a common bias that lasts for seconds, probably from interference on one side.

On 24 unseen nights (seeds 400 + 8k and 401 + 8k; f75ffcdb against the same with this change, before the rule of the next section):

| p90 and coverage | Device, before | After | Map, before | After | Limit |
|---|---|---|---|---|---|
| Standing | 9.3, 98% | 6.0, 99% | 14.6, 98% | 7.9, 99% | 9 |
| Walking | 11.1, 96% | 7.9, 96% | 24.1, 72% | **21.8**, 86% | 9 |
| Muster | 13.1, 98% | 14.6, 96% | 22.2, 84% | **24.8**, 85% | 20 |
| Running | 43, 79% | 37, 69% | 68, 51% | 66, 52% | |
| Emergency; its greatest age | | | 10.4, 98%; 4.2 s | 10.5, 99%; 0.32 s | 1 s |

**Musters got worse, and the map still misses.** Without delay or loss, a replayed map has 10.7 m for walking guards, where the simulated one had 16 m. Reporting a moving guard from 6 m gave 9.0 m in the replay,
but 46% more urgent reports in a muster, so I left it. The rest is roll call's delay and loss under load, which I did not trace.

## What it costs

Paired nights (18 ordinary and 15 crisis, seeds from 100), together with [the bit-rate limit](../bugs/inputs/high-bit-rate.md): the ordinary scores were equal to within 1%.
In crises, failed screens went from 14.7 to 11.8%, but the join p99 from 1,430 to 2,189 ms, and the evacuations' failed viewers from 20 to 37%. The intervals include or touch 0, and only four of those nights have no signal strength.
The estimate used to stand still on a saturated channel, and now made urgent reports there, so those are suppressed. In the replay that removes 1 to 9% of a muster's urgent reports, and costs its map up to 1.3 m.
With that rule, the two evacuations without signal strength had 41 and 25% failed viewers (on fb53f2fd with both changes). That is at least 19 points fewer in sum than without the rule. **Their unchanged baseline was not run singly, so a cost remains possible.**

## What still fails

- **A group that moves as a block** keeps its neighbors, and believes for about 8 s that it is at its posts. Coverage is then near 0. No local measurement tells it from the rest of the venue moving.
- **A false group of anchors can still form** where true ones are few or all on one side.
- Unheard posts are not used. They would be evidence against both failures.
- The level is tested without fading only, because the emulator cannot move a guard between levels.
- Real bodies, antennas and walls will be worse than the model's independent shadowing. The radius has never been calibrated on hardware.
