# The field baseline

Commit **8252119** has the field profile, and the media and routing of 0.3.0. These are its figures, in simulated time, before any
protocol change for that profile. On the ideal profile, its history of `gate.yaml` equals that of 0.3.0 byte for byte.

    ./guardmesh sim scenarios/NAME.yaml --seed N --threads 1 --output out/NAME

Every run reached its end and held all 15 promises. Seed 1 of all seven scenarios was run again with two threads, and each history had
the same MD5 sum.

| Scenario | Seed | Join p99, ms | Join max, ms | Live share | Freeze p99, ms | Enhancement | Feeds served | Voice share | Alert reach p99, ms | Busy, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `match-night-field` | 1 | 1,081 | 1,146 | 0.963 | 1,958 | 0.24 | 0 | 0.999 | 115 | 16.9 |
| `capacity-12-field` | 1 | never | never | 0.966 | 16,940 | 0.08 | 1 | 0.989 | 133 | 31.6 |
| `surge-field` | 1 | 250 | 261 | 0.874 | 8,320 | 0.07 | 0 | 0.986 | 70 | 14.0 |
| `idle-field` | 1 | | | | | | | | | 3.8 |
| `sector-field` | 1 | 259 | 374 | 1.000 | 579 | 0.40 | 1 | 1.000 | 51 | 27.7 |
| | 2 | 390 | 455 | 1.000 | 639 | 0.39 | 1 | 1.000 | 61 | 27.4 |
| | 3 | 426 | 428 | 1.000 | 635 | 0.43 | 1 | 1.000 | 60 | 27.2 |
| `sector-slow-radio` | 1 | never | never | 0.623 | 4,289 | 0.00 | 0 | 0.974 | 143 | 55.3 |
| | 2 | 3,471 | 11,070 | 0.560 | 8,546 | 0.00 | 0 | 0.981 | 121 | 49.4 |
| | 3 | 2,543 | 3,428 | 0.538 | 7,109 | 0.00 | 0 | 0.978 | 138 | 51.5 |
| `overload-field` | 1 | 402 | 402 | 0.594 | 30,710 | 0.16 | 0 | 0.930 | 731 | 21.1 |
| | 2 | 433 | 433 | 0.524 | 31,050 | 0.18 | 0 | 0.882 | 1,115 | 21.4 |
| | 3 | 365 | 365 | 0.533 | 30,340 | 0.19 | 0 | 0.956 | 116 | 21.7 |

| Scenario | Missed `require` limits |
|---|---|
| `match-night-field` | Join max, freeze p99, live share, worst feed share (0.83), worst talker share (0.45) |
| `capacity-12-field` | Feeds served, worst talker share (0.04) |
| `surge-field` | Route outage p99 (11,750 ms), freeze p99, live share, worst feed share (0.57) |
| `sector-slow-radio` | Base share (0.45) on seeds 2 and 3, worst talker share (0.78) on seed 3 |

Commit 4b5a932 changed how the field radio draws its random numbers, but not its rules ([field-radio.md](field-radio.md)). A seed gives
another history from there on, so compare over seeds, not seed by seed.
