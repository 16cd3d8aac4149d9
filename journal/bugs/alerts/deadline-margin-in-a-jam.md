# Two regression scenarios met the alerts' deadline only by chance (improved, still open)

All figures are simulated. Both scenarios restart many devices under a jam of 77 to 89%, without interface signals. They passed or failed after unrelated changes, and after a placebo,
with a device that lacked an alert for 5.0 to 5.4 s. The **wait** of a run is the longest time for which a connected device lacked a saved alert, or a sender its receipts, as `AlertCheck` counts it.
The variants ran on simulation seeds from 1, and ended soon after the catch-up. Those seeds guided the changes.

## `chaos-920579`: too few frames for the bytes

23 devices restart with empty disks under three jams, and need 130 records of 147 bytes. On seed 4, from 15 to 18 s:

| Measure | Value |
|---|---|
| Airtime of gossip, beacons and link state | About 70%, 16% and under 2% |
| Bundles that an empty device receives | 23 a second, with under 7 records each |
| Records in them that are new to it | A quarter |
| Receivers of a bundle near the empty devices | 3 to 10, against 18 once the load falls |
| The limit: 130 records at that rate, if all were new | 0.9 s |

The receptions a second hardly depend on the offered load, so no schedule helped much. A frame has to carry more.

| Variant | Runs | Mean wait, s | Worst |
|---|--:|--:|--:|
| Before | 6 | 4.46 | 5.34 |
| Demand from each neighbor's latest filter | 9 | 4.19 | 4.76 |
| The same, with turns in proportion to a bundle's demand (best of 14 settings) | 9 | 3.99 | 4.31 |
| The same, and devices that lag send less | 9 | 5.0 to 6.2 | 6.53 |
| Demand from the simulator's true state, as a bound on any choice of records | 6 | 3.39 | 3.82 |
| **Records encoded as differences, and chosen in runs of one chain (kept)** | 12 | 3.41 | 4.31 |
| Differences and runs, with demand from the latest filters | 12 | 3.27 | 3.83 |
| All three (best of 9 settings) | 12 | 3.11 | 3.46 |

A bundle now holds 12 of these records instead of 8, of whose 100 bytes 64 are the signature. The scenario's texts repeat, as those of buttons do. With unrelated texts, only a run's ID, hash and leading fields are saved.
The last two rows are [a patch](deadline-margin-experiments.patch) on fb53f2fd, with its switches and traces. Their gain is about twice the noise, and fewer turns for a small demand would slow the repair of a single record.
Random linear coding should come nearer to the limit. It was not built, since a record's merge or resolution must arrive before it.

## `chaos-7002090`: budgets divided by a tenth of the crowd

286 devices in one room boot together. Each hears about 10 frames a second, lists 20 neighbors, and learns the jam as its host's noise. It therefore takes over ten times its share of the beacon budget: the room offered 3,500 beacons a second, twice
the free airtime. The collisions also made most links look weak, so each new link-state record was unicast to many members, with seven attempts each. Those took half of the airtime for seconds after the jam.

| Variant, six runs each | Mean wait, s | Worst |
|---|--:|--:|
| Before | 3.23 | 3.91 |
| Differences and runs | 3.46 | 4.32 |
| And: no link-state unicasts if over two members seem to need them; control unicasts are charged for their expected attempts | 2.56 | 3.81 |
| The first of these, and budgets divided by the true count, as a bound | 1.95 | 3.14 |
| **The first, and budgets divided by `BootCrowdEstimator`'s count (kept)** | 2.31 | 3.25 |
| The same, with that count also for the contention pacer | 2.91 | 4.07 |

Six runs separate only differences of about 1 s. The charge for attempts halved the unicasts in one trace, and the limit of two members removed them, so only the limit was kept.

Both rules also acted in ordinary boots, and the limit of two made a seed of `VoiceAdmissionTest` fail. The limit is therefore eight, and the estimate applies only after 0.5 s and above 70% of new senders.
The table precedes these two changes.

## Result

At 128613be, on simulation seeds 21 to 40, which guided nothing. The runs end after the catch-up, so later faults are not counted.

| Scenario | Until | Mean wait, s | Over 3.5 s | Over 5 s | Worst, s |
|---|--:|--:|--:|--:|--:|
| `chaos-920579` | 23 s | 3.62 | 12 | 0 | 4.31 |
| `chaos-7002090` | 10.5 s; the worst seed 12.5 s | 2.69 | 3 | 0 | 4.85 |

**The aim of 3.5 s is missed, and the second scenario still has no margin.** There, a node that boots in the jam still estimates an idle channel, and unicast requests of the alert class
(`ResolutionQuery`, `SuspensionFetch` and others) took up to 60% of the airtime in one trace, with their retries. Seed 36, the worst, is not traced. The changes have no paired night scores of their own.

## Wrong guesses

- That the confirmation of a jam, before media yields, caused the misses.
- That link state delayed the catch-up in `chaos-920579`. It takes 12% of the whole run's airtime, but yields during the catch-up.
- That sequence gaps show the unheard part of a booting crowd. A node that hears each device once sees no gap.
