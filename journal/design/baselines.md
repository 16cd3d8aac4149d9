# Baselines

## Problem

A comparison with a badly tuned baseline proves nothing. Each one got a sweep on the stadium, and the help that a competent integrator
would add: rebroadcast jitter, aggregation, parity, a keyframe cache and base-only video.

Unless stated, figures are simulated time on seed 1, one run each. The sweeps cover one venue and one seed, and neighboring settings
differ erratically, so the winners are good settings, not proven optima. The simulator changed slightly between the sweeps and the final table, which moved BATMAN's
p99 outage from 4.8 to 5.8 s: that is the size of the noise in a p99 over 40 pairs.

## What we learned

- **We expected flooding to collapse on one feed. It does not.** With 20 ms of jitter it has a p99 join of 6.9 s, but with 80 ms it serves
  `fight.yaml` at a live share of 0.998. Jitter mattered more than any protocol timer. It fails when the camera is elsewhere: with the first
  camera of `capacity-24.yaml` alone, mean airtime is 68% and the live share 0.69.
- **A minimal relay set is the wrong choice without repair.** E-CDS loses whole regions for seconds. SMF's best setting
  covers each two-hop neighbor three times, which is half-way back to flooding.
- **Unicast video cannot work,** whatever the timers: 210 streams of 300 kbps are three times a neighborhood's capacity.
- **OLSR's selector hold.** In a static grid of 48 nodes, one route was out for 4.2 s. We guessed that relay churn between two
  advertisements left the target unadvertised, and advertised every selector of the last interval. That brought the grid under 1.5 s, but in the stadium it
  only cost airtime: a hold of 0, 600 and 2,500 ms gave p99 outages of 2.4, 5.5 and 3.0 s at 7.6%, 8.7% and 10.9%. The default is 0, and the
  grid test sets 2,500.
- BATMAN follows version V, not IV. IV measures links with its originator messages over a window of 64, and 2,400 nodes can afford one
  only every 5 s.

## Surge sweep (`--measure surge`)

Unlisted settings: `hello_ms` 500, `hold_hellos` 3, `min_link_percent` 70, `update_ms` 5000, `control_jitter_ms` 100. The first row has
RFC 3626's timers.

| Protocol | Outage p50, ms | Outage p99, ms | Surge airtime, % |
| --- | ---: | ---: | ---: |
| `olsr:hello_ms=2000,update_ms=5000,min_link_percent=0,control_jitter_ms=500` | 8001 | 14800 | 1.652 |
| `olsr` | 2402 | 9992 | 4.325 |
| `olsr:min_link_percent=0` | 2600 | 13390 | 3.166 |
| `olsr:min_link_percent=90` | 2401 | 8599 | 6.181 |
| `olsr:hello_ms=250` | 1400 | 10600 | 4.948 |
| `olsr:hello_ms=250,update_ms=2500` | 1399 | 3401 | 7.335 |
| `olsr:hello_ms=250,update_ms=1000` | 1399 | 4205 | 15.59 |
| `olsr:hello_ms=250,update_ms=10000` | 1400 | 3999 | 3.729 |
| `olsr:hello_ms=125,update_ms=5000,control_jitter_ms=300` | 999.3 | 4400 | 5.403 |
| `olsr:hello_ms=125,update_ms=2500,control_jitter_ms=300,hold_hellos=4` | 1002 | 2396 | 7.591 |
| `olsr:hello_ms=250,update_ms=2500,control_jitter_ms=50,hold_hellos=2` | 1001 | 3400 | 9.089 |
| `batman` | 2601 | 7401 | 8.565 |
| `batman:update_ms=10000` | 3799 | 10000 | 6.103 |
| `batman:hello_ms=250,update_ms=10000` | 4596 | 14000 | 6.681 |
| `batman:update_ms=2500` | 1801 | 4401 | 13.32 |
| `batman:hello_ms=250,update_ms=5000,control_jitter_ms=250` | 2802 | 5199 | 7.521 |
| `batman:hello_ms=500,update_ms=5000,control_jitter_ms=250,min_link_percent=50` | 2600 | 4799 | 6.908 |

## Video sweep (`--measure join`)

Unlisted settings: `hello_ms` 500, `min_link_percent` 70, `mpr_coverage` 0, `data_jitter_ms` 5, `keyframe_ms` 1000.

| Protocol | Join p50, ms | Join p99, ms | Live share |
| --- | ---: | ---: | ---: |
| `smf` | 8143 | never | 0.2749 |
| `smf:mpr_coverage=0,data_jitter_ms=10,keyframe_ms=250` | 852.4 | never | 0.5122 |
| `smf:mpr_coverage=0,data_jitter_ms=10,keyframe_ms=500` | 4686 | never | 0.4761 |
| `smf:mpr_coverage=0,data_jitter_ms=20,keyframe_ms=250` | 4.692 | 16460 | 0.8663 |
| `smf:mpr_coverage=0,data_jitter_ms=20,keyframe_ms=500` | 17.43 | 13010 | 0.8142 |
| `smf:mpr_coverage=0,data_jitter_ms=40,keyframe_ms=250` | 0 | 9135 | 0.7933 |
| `smf:mpr_coverage=0,data_jitter_ms=40,keyframe_ms=500` | 0 | never | 0.8702 |
| `smf:mpr_coverage=0,data_jitter_ms=80,keyframe_ms=250` | 0 | never | 0.8579 |
| `smf:mpr_coverage=0,data_jitter_ms=80,keyframe_ms=500` | 0 | never | 0.879 |
| `smf:mpr_coverage=1,data_jitter_ms=10,keyframe_ms=250` | 2630 | never | 0.4716 |
| `smf:mpr_coverage=1,data_jitter_ms=10,keyframe_ms=500` | 7114 | never | 0.4867 |
| `smf:mpr_coverage=1,data_jitter_ms=20,keyframe_ms=250` | 211.1 | never | 0.6578 |
| `smf:mpr_coverage=1,data_jitter_ms=20,keyframe_ms=500` | 345 | never | 0.6513 |
| `smf:mpr_coverage=1,data_jitter_ms=40,keyframe_ms=250` | 0 | never | 0.6937 |
| `smf:mpr_coverage=1,data_jitter_ms=40,keyframe_ms=500` | 0 | never | 0.6931 |
| `smf:mpr_coverage=1,data_jitter_ms=80,keyframe_ms=250` | 0 | never | 0.7217 |
| `smf:mpr_coverage=1,data_jitter_ms=80,keyframe_ms=500` | 0 | never | 0.702 |
| `smf:mpr_coverage=2,data_jitter_ms=10,keyframe_ms=250` | 4818 | 6720 | 0.5389 |
| `smf:mpr_coverage=2,data_jitter_ms=10,keyframe_ms=500` | 1061 | 10240 | 0.5838 |
| `smf:mpr_coverage=2,data_jitter_ms=20,keyframe_ms=250` | 34.74 | 5910 | 0.7828 |
| `smf:mpr_coverage=2,data_jitter_ms=20,keyframe_ms=500` | 84.93 | 7158 | 0.8258 |
| `smf:mpr_coverage=2,data_jitter_ms=40,keyframe_ms=250` | 0 | 3688 | 0.825 |
| `smf:mpr_coverage=2,data_jitter_ms=40,keyframe_ms=500` | 0 | 3041 | 0.8699 |
| `smf:mpr_coverage=2,data_jitter_ms=80,keyframe_ms=250` | 0 | 6427 | 0.8828 |
| `smf:mpr_coverage=2,data_jitter_ms=80,keyframe_ms=500` | 0 | 1680 | 0.9044 |
| `smf:mpr_coverage=3,data_jitter_ms=60,keyframe_ms=500` | 0 | 399.7 | 0.952 |
| `smf:mpr_coverage=4,data_jitter_ms=60,keyframe_ms=500` | 0 | 445.1 | 0.9512 |
| `smf:mpr_coverage=0,data_jitter_ms=40,keyframe_ms=500,min_link_percent=90` | 0 | 1536 | 0.8982 |
| `smf:mpr_coverage=2,data_jitter_ms=60,keyframe_ms=500,min_link_percent=90` | 0 | 1739 | 0.6605 |
| `smf:mpr_coverage=3,data_jitter_ms=60,keyframe_ms=500,min_link_percent=90` | 0 | 1168 | 0.5719 |
| `smf:mpr_coverage=2,data_jitter_ms=60,keyframe_ms=500,min_link_percent=100` | 0 | never | 0.3528 |
| `smf:mpr_coverage=0,data_jitter_ms=40,keyframe_ms=500,min_link_percent=100` | 0 | 6258 | 0.9613 |
| `flood:data_jitter_ms=20,keyframe_ms=500` | 1683 | 6930 | 0.817 |
| `flood:data_jitter_ms=40,keyframe_ms=500` | 46.01 | 621.9 | 0.953 |
| `flood:data_jitter_ms=80,keyframe_ms=500` | 0 | 425.1 | 0.9888 |
| `flood:data_jitter_ms=160,keyframe_ms=500` | 80.78 | 13130 | 0.996 |
| `flood:data_jitter_ms=60,keyframe_ms=500` | 105.4 | 972.3 | 0.9997 |
| `flood:data_jitter_ms=80,keyframe_ms=1000` | 0 | 425.1 | 0.9394 |
| `flood:data_jitter_ms=80,keyframe_ms=250` | 0 | 455.8 | 0.998 |
| `flood:data_jitter_ms=110,keyframe_ms=500` | 21.28 | 777.7 | 1 |

A second round started from `smf:mpr_coverage=3,data_jitter_ms=60` and `flood:data_jitter_ms=80`, both with `keyframe_ms=250`, and found nothing better:

| Protocol | Join p50, ms | Join p99, ms | Live share |
| --- | ---: | ---: | ---: |
| `smf` | 0 | 398.3 | 0.8911 |
| `smf:min_link_percent=50` | 0 | 383.2 | 0.9414 |
| `smf:data_jitter_ms=80,min_link_percent=50,mpr_coverage=2` | 0 | 3387 | 0.8831 |
| `smf:mpr_coverage=0,data_jitter_ms=20,min_link_percent=100` | 87.68 | 6214 | 0.7418 |
| `smf:hello_ms=1000` | 0 | 397.6 | 0.9162 |
| `flood:max_layer=1` | 0 | 473.6 | 0.6787 |

## Capacity sweep

The defaults serve no feed in `capacity-24.yaml`, so we swept again on its first camera alone, without voice. A live share of 0.97 is required. Longer
jitter helps, and one SMF setting passes. It fails with two feeds, or with one and voice.
`flood:data_jitter_ms=260,keyframe_ms=500` serves none. Unlisted settings are the defaults. The best value is at the edge of the sweep, so more may be possible.

| Protocol | Mean airtime | Join p99, ms | Live share |
| --- | ---: | ---: | ---: |
| `flood` | 0.6789 | 238.4 | 0.6884 |
| `flood:data_jitter_ms=160` | 0.6865 | 692.5 | 0.8161 |
| `flood:data_jitter_ms=110,keyframe_ms=500` | 0.6005 | 323.8 | 0.756 |
| `flood:data_jitter_ms=160,keyframe_ms=1000` | 0.5287 | 653.4 | 0.8121 |
| `flood:data_jitter_ms=200,keyframe_ms=500` | 0.6236 | 373.7 | 0.94 |
| `smf:data_jitter_ms=140` | 0.3315 | 353.6 | 0.8886 |
| `smf:data_jitter_ms=140,mpr_coverage=2,min_link_percent=50` | 0.2543 | 394.5 | 0.9935 |
| `smf:data_jitter_ms=60` | 0.3236 | 216.7 | 0.8077 |

## Daemons on the TAP bridge

Wall-clock runs of `sector-routes.yaml` on a 32-core machine with a load average of 30 to 180, so all are indicative only. The bridge is C, because
Java 17 cannot open a TAP device, and its namespaces are anonymous, so that nothing outlives it.

| Daemon | Idle airtime | Delivered before the surge | Outage p50 | Frames over 5 ms late |
|---|---:|---:|---:|---:|
| babeld, defaults, no subnet route | 47% | 87% | 9.3 s | 11% |
| babeld, `-h 0.5`, no subnet route | 53% | 17% | 23 s | 5% |
| batmand, defaults, no subnet route | 8.1% | 54% | 7.9 s | 1% |
| babeld, defaults | 36% | 75% | 6.7 s | 22% |
| babeld, hello 1 s, update 30 s | 45% | 31% | 31 s | 21% |
| batmand, defaults | 5.7% | 65% | 6.4 s | 15% |
| batmand, `-o 500` | 7.9% | 61% | 12 s | 36% |
| guardmesh, simulated | 1.7% | 100% | 0.26 s | |

The first three runs had no route for the radio's subnet. We suspected that batmand needs one to install its next hops and added it, which did
not cure it: three sampled nodes of the `-o 500` run had routes to 96, 120 and 155 of 241 others. We did not find out why. babeld logged many failed
kernel route changes, and with `-h 0.5` many late hellos. Its airtime fell during each run, so the cold start may not have settled in 75 s. Both daemons
route correctly over a chain of four. Next: repeat on an idle machine, with a longer warm-up.
