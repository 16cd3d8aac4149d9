# The whole venue as real processes

## Version 0.5.0 on the field profile

[crisis-on-processes.md](crisis-on-processes.md#the-whole-venue) has later figures. Commit 1255d5ed recorded these, with the simulated ones in parentheses:

| Run | Machines | Lag p99, ms | Join p99, ms | Freeze p99, ms | Feeds served |
|---|---:|---|---|---|---|
| `match-night-field`, 2,462 processes, seeds 1, 2 and 3 | 113 | 8.1, 5.4, 10.4 | 396, 290, 391 | 460, 431, 1,712 | 3 of 3 |
| Night 7002 | 26 | 7.8 | 588 (299) | 1,080 (491) | 3 (3) of 3 |
| Night 7003 | 30 | 5.4 | 448 (401) | 992 (892) | 6 (6) of 6 |
| Night 7004 | 40 | 6.3 | Never (never) | 985 (670) | 11 (11) of 14 |

Seeds 1 and 2 met every `require` limit. Seed 3, in which the emulator stalled for 631 ms, missed the freeze limit. On the whole venue, a node took 4.9% of a core and 74 MB on average,
and the hosts delivered 5 to 6% fewer frames than one model.

In a power loss of 245 loaded nodes on 16 machines, none of 346 saved alerts was lost. Restarted without a working radio, each guard still had all that it had shown.

At f3445ac, on 65 machines and without real-time priority, the lag p99 was 33 to 62 ms, the join p99 0.9 to 3.8 s and the freeze p99 1.5 to 2.1 s.
A run that lost a host of 24 devices kept every promise; it has not been repeated. The machine count, the harness and the media path then changed together, so their shares of the gain are unknown.

With [each host's own model](field-hosts.md), `match-night-field` runs to its end, which it could not in 0.4.0. Its timings are still not valid.
The replay had predicted a backlog under 1 ms. That left out the nodes, which take whole machines when an incident wakes them, and CPU time lost to other tenants.

The two runs with a valid lag still join 2.5 to 3 times slower than the simulation, so the aim of a prediction within 25% is missed. Night 3001's 12 s join was not traced.

`run` of `sector`, alternately on one idle 32-core machine:

| Commit | Join p99, ms | Node CPU, % of a core | Wall time, s | CPU time of the run, s |
|---|---|---:|---:|---:|
| 0.3.0 (d3fc5fa) | 227-331 | 7.4 | 80 | 1,477 |
| f3445ac | 181-293 | 5.8 | 98 | 1,728 |

The run's time includes the nodes' warm-up before the scenario.

`sim` of night 6001, three runs each, takes 43.1 to 48.0 s with 0.4.0 and 53.9 to 55.1 s with 577b671, for the same CPU time (167 and 164 s).
Night 6000 on the ideal profile takes 27.5 to 38.9 s with 0.1.0, and 29.6 to 30.3 s with 577b671.

## Version 0.3.0

Wall-clock time on AMD EPYC virtual machines, whose speeds differ by up to 2x. Each row is three runs, which all held the promises and met
the `require` limits.

| Run | Commit | Processes | Machines | Lag p99 | Join p99 | Node CPU, mean |
|---|---|---|---|---|---|---|
| `sector.yaml` | 2f80569 | 245 | One of 32 cores | 2.0-2.3 ms | 242-438 ms | 7.4-7.7% |
| `match-night.yaml`, seeds 1 to 3 | 26599df | 2,462 | 65 of 8 cores, the first without nodes | 3.7-4.5 ms | 382-564 ms | 6.1-6.3% |

A node takes 46 to 48 MB on average. In single runs, `gate.yaml` passed on 2 cores with a lag p99 of 3.8 ms, `backlog.yaml` on 8 with 1.2 ms,
and the demo took 40 s on 2.

## The whole venue

The transit between hosts was 1.4 to 1.5 ms at the median and 6 to 8 ms at p99, and the history clock's error at most 2.0 ms. The hosts delivered 1.1%
to 1.3% fewer radio frames than the first host's replay. The lag is that of all deliveries; 3 to 8 hosts by themselves were over 5 ms.

The table gives the range over seeds 1 to 3. The last column is the simulator with about the measured delay on each hop
(`--processing-delay-ms 1.2 --processing-jitter-ms 1.3`). Every run held all 15 promises.

| Metric | Limit | Simulated | Processes | A host lost | Simulated with the delay |
|---|---|---|---|---|---|
| `video_join_max_ms` | 1,000 | 212-491 | 549-607 | 584 | 370-726 |
| `video_join_p99_ms` |  | 133-163 | 382-564 | 466 | 231-282 |
| `video_live_share` | 0.97 | 1.000 | 0.999-1.000 | 1.000 | 1.000 |
| `video_worst_feed_share` | 0.93 | 1.000 | 0.995-1.000 | 1.000 | 1.000 |
| `video_base_share` | 0.93 | 1.000 | 0.998-1.000 | 1.000 | 1.000 |
| `video_enhancement_share` |  | 0.81-0.84 | 0.55-0.57 | 0.61 | 0.52-0.54 |
| `video_freeze_p99_ms` | 1,000 | 241-246 | 336-740 | 348 | 296-370 |
| `video_age_p99_ms` |  | 164-173 | 357-379 | 333 | 333-376 |
| `voice_share` | 0.95 | 1.000 | 1.000 | 1.000 | 0.999-1.000 |
| `voice_worst_talker_share` | 0.8 | 0.998-1.000 | 0.968-0.997 | 1.000 | 0.998-0.999 |
| `voice_age_p99_ms` |  | 148-161 | 227-249 | 231 | 219-235 |
| `talk_grant_share` | 0.97 | 1.000 | 1.000 | 1.000 | 1.000 |
| `talk_grant_p99_ms` |  | 120 | 133-140 | 134 | 120 |
| `alert_saved_p99_ms` |  | 14-56 | 79-199 | 88 | 26-67 |
| `alert_reach_p99_ms` |  | 98-109 | 316-319 | 328 | 200-231 |
| `connected_share` | 0.99 | 0.997 | 0.997 | 0.991 | 0.997 |
| `airtime_busy_mean` |  | 0.113-0.117 | 0.109-0.113 | 0.110 | 0.115-0.119 |

The lost host was destroyed in seed 1 at 23.3 s, with 24 guards beside a fight, and the promises were checked with that loss as a `crash` action.
A host of 47 guards takes `connected_share` under its limit by its own absence.

| Gap over 25% | Cause |
|---|---|
| Video age, voice age, enhancement share | A hop takes about 2.5 ms, not 0.2 ms, and command is up to 23 hops away. The simulator with that delay gives the same figures. |
| Joins, freezes, alert reach | The same delay accounts for a third to a half of the gap. The nodes of a host also compete for its cores and its one disk, and an incident wakes them all at once. |
| Alert saved | This is the slowest of 33 alerts. It has two hops, signatures and real disk syncs; their shares were not measured. |

So the join goal of 250 ms is met in the simulator and **missed with processes**.

## Power loss

With `sector`'s 245 nodes on 10 hosts carrying a feed, voice and 60 alerts a second, every node host lost power at once, and with it all
unsynced writes (commit 8341c15). After a restart with `--keep-disks`, each of the 1,053 alerts that had been reported saved was on the disks of its sender
and at least two other devices, and all 244 clients showed it once.
