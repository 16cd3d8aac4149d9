# Shedding under jamming

All figures are simulated. `overload.yaml` has six feeds and a talker among 11 devices, with jamming of 60%, 80%, 90% and 96% for 10 s each.
Shares are base video, enhancement and voice.

## The first collapse

The first version delivered 0.36, 0.04 and 0.58-0.65. Viewers sent 15,000 repair requests and 17,000 solicitations in the VO class, which has four
backoff slots, and the end of each foreign burst lines up every waiting sender. Cameras that started together also stayed in phase.

| Change | Result |
|---|---|
| Backoff that grows with load, source jitter, rationed signals; voice in VO, base in BE, enhancement in BK | 0.516, 0.157, 0.964 |
| The same with base in VI and enhancement in BE | Voice 0.889 |
| The base layer's ceiling falls with foreign traffic by 0, 0.10, 0.25, 0.40 | Voice 0.896, 0.953, 0.977, 0.990; base 0.521, 0.541, 0.528, 0.504 |
| A short first lease, so that a 200 ms shadow does not recruit a forwarder for seconds | Enhancement 0.197 to 0.231, with higher ceilings; 0.223 from the ceilings alone |

## Without interface signals

At that point the variant without signals delivered 0.48 of base frames against a limit of 0.5. About 60 settings of some 25 parameters were tried on 6 to
12 seeds each. Seeds differ by about 0.017, and almost no single parameter moved the mean by more than that. What helped:

| Change, cumulative | Base, mean and worst |
|---|---|
| Start (6 seeds) | 0.468, 0.423 |
| Ceiling penalty 0.15, load time constant halved, rationing from 35% utilization, neighbors' inferred reports x 0.88, a steeper estimator (12 seeds) | 0.520, 0.487 |
| No base layer is shed within 1.5 s of sending enhancement (12 seeds) | 0.537, 0.505 |

The last came from averaging each second over seeds: when jamming began, enhancement that was already queued kept utilization high, and sources
suspended base layers that would have fitted. A wait of 0.8 s gave nothing.

These settings were chosen on seeds 1 to 12, so they were checked on seeds 13 to 24, all of which pass. Mean and worst:

| Scenario | Base | Enhancement | Voice |
|---|---|---|---|
| `overload.yaml` | 0.569, 0.540 | 0.235, 0.223 | 0.987, 0.979 |
| `overload-no-signals.yaml` | 0.544, 0.515 | 0.228, 0.218 | 0.987, 0.957 |

The margin without signals is thin. On a later build, one of seeds 1 to 6 failed with enhancement at 0.189; on the next, seeds 1 to 12 passed with
worst shares of 0.503 and 0.206.

The single full-rate incident kept its enhancement share of about 0.95 on most seeds. It fell to 0.77 once with these settings and to 0.78 once with
the old time constant, so that is an occasional shedding episode, not an effect of the faster estimate.

## The goals that are missed

The goals are 0.65 for base and 0.3 for enhancement.

A base feed takes about 2.4% of the channel here (1.5 senders and 15% repairs), against 1.6% for one transmission. Reaching 0.65 needs five of
the six feeds under 80% jamming, or about 70% of the remaining airtime; three run. Higher ceilings lose more to collisions than they gain: with no
ceiling penalty, base fell from 0.545 to 0.506. The next thing to try is shedding in a fixed order of feeds, since random shedding swaps feeds and each swap costs a keyframe.

Only 16 of the 57 seconds are free of jamming, which caps enhancement at 0.28 unless some flows under 60% jamming. It does not, because enhancement answers
to total busy time: distant mesh frames that are sensed but not decoded cannot be told from foreign traffic.

## The margin without signals

After the last changes to alert repair, `overload-no-signals.yaml` missed a limit on 2 of 24 seeds (base 0.490, enhancement just under 0.2).
Too many cameras suspended at each step of the jamming, and came back slowly.

| Change (24 seeds, simulated) | Base, mean | Base, worst | Voice | Seeds that miss a limit |
|---|---|---|---|---|
| None | 0.540 | 0.490 | 0.991 | 2 |
| **Suspend with half the probability** | 0.550 | 0.506 | 0.987 | 0 |
| Resume with 0.030 of airtime free, not 0.045 | 0.540 | 0.507 | 0.985 | 1 |
| ... with 0.022 | 0.543 | 0.507 | 0.986 | 1 |
| Half the probability, and 0.030 | 0.545 | 0.511 | 0.985 | 2 |
| A ceiling that falls by 0.05 under jamming, not 0.15 | 0.528 | 0.487 | 0.981 | 3 |

The gain is small, and it was the best of seven variants on these seeds, so other seeds may still miss: the worst enhancement share is 0.202.
