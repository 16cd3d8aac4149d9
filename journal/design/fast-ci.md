# A fast CI that survives a redesign

## The problem

`.ci/run` took 21 minutes on 32 cores, refused three of eight submissions, and did not notice that 10% of the screens had begun to fail on random nights.

- It was mostly serial. Core's tests ran in one JVM on one core, and each module waited for the tests of the one before.
- 195 system tests ran on the wall clock. At a failure rate of 0.24% each, 3 of 8 runs fail.
- `SeedSweep.expectMiss` searched seeds for a known bug, and failed once the bug was fixed, after up to 200 simulations.
- One more `random.nextLong()` in `NodeContext` failed about ten tests, and a second one failed others.

## Parallelism

Times are wall-clock or CPU times, on 5 cores of a loaded machine.

| Part | CPU, minutes | On 5 cores | Longest piece |
|---|---:|---:|---|
| Build without static checks | 2 | 40 s | Core's compilation, 20 s |
| Simulated tests (lab 22, core 5), before the seeds below were added | 31 | 7 min | One seed of 280 guards in a room, about 60 s |
| Twelve nights | About 40 | | A crisis night, about 4 CPU-minutes in a new JVM |
| Static checks, linters and fuzzers | 13 | 4 min | Error Prone, one module after another |
| Real-time tests of the gate, one class at a time | 11 | 9 min | `ConsoleAcceptanceTest`, 74 s |

| Option | Result |
|---|---|
| `mvn -T` | Not tried for tests. The modules form a chain, and Maven starts one only after the tests of those before it. |
| One Surefire pool in a last module, with `dependenciesToScan` | Not built. `mvn -pl core test` would run nothing. |
| **One build, then one Maven process for each module** | Chosen. The profile `prebuilt` turns the compiler and the resources off, so that the processes write no shared file. |
| Forks for simulations | Replaced by JUnit's threads. Each fork compiles the same hot code, and a class was the smallest unit. Threads also share a test's seeds. |
| Static checks in the first build | They would hold back every test, so they run on a copy of the sources. |

Real-time tests start after the last simulation, because two earlier failures ([ci-2](../bugs/tests/ci-2-refused-feed-bitrate.md), [ci-3](../bugs/tests/ci-3-daemon-neighbor-race.md)) came from a busy machine.
The gate has 21 system tests, chosen to cover each promise once and to leave out those that need CPU time, such as `RefusedFeedTest`. It also keeps the tests of
`node` and `cli` that run nodes in one JVM: they cover the API and the stored formats, and only wait for outcomes. Nothing is retried.

## Seeds

Three extra draws showed different tests each time, so fixing those alone would have left most of the problem. A throwaway JUnit extension therefore ran
each of core's network tests on up to 20 other seeds, and those that failed on up to 100. All figures are simulated.

| Test | Seeds that fail | What fails | Now |
|---|---|---|---|
| `LinkSensingTest.shouldNotTrustAStrongSignal…` | 66 of 100 | A link that loses half of its frames costs at most 3 units | At most 82 of 100 |
| `UplinkServiceTest`, round trip of 178 ms | 64 of 100 | Up to 16% of the video is lost. The journal had this path as cured. | 27 of 30; over 70% arrives on each |
| `MediaRecoveryTest.shouldDeliverMediaAfterAClockSlew` | 27 of 100 | A clock bound is 0.12 ms too late | 13 of 20; within 0.2 ms on each |
| `BridgeRouteTest.bridgeOfABriefIsolation…` | 23 of 98 | A brief isolation routes over the uplink | 11 of 16 |
| `LocationServiceTest.shouldWidenTheRadius…` | 5 of 24 | An estimate is up to 3.3 m off, against 3 m | 8 of 12 |
| `LinkSensingTest.shouldListARarelyHeardDevice…` | 21 of 100 | A neighbor is unverified for a while | 11 of 20 |
| `LostDiskOrderTest.…FirstNeighborLacksItToo` | 17 of 100 | **Two emergencies are shown in the wrong order** | 14 of 30; on each, both are shown, and a late one is marked |
| `SplitLanTest.shouldKeepOneBridge…` | 7 to 15 of 100 | A bridge remains on a whole LAN | 7 of 12 |
| `AnypathForwarderTest.closerNodeForwards…` | 10 of 100 | The test was wrong: it read an acknowledgement as the part | 0 of 20 |
| `PinsTest.fastClockOfAThirdScreen…` | 8 of 100 | **A removed pin returns** | 7 of 20 |
| `AnypathForwarderTest.unrelatedBroadcast…` | 6 of 100 | The first broadcast has no acknowledgement, or the second has one | 6 of 20 |
| `RefusalTest.pauseDoesNotDelayARefusal…` | 4 of 100 | No refusal within 200 ms | 5 of 20 |
| `UnreachedRelayTest.shouldKeepOneAdditionalBridge…` | One draw; 0 of 100 | An alert takes over 5 s | 1 of 4; shown later on each |
| `CrowdTest.…HasJustRestarted` | One draw | One of 300 listeners hears nothing for 1 s | 2 of 4; 298 on each |
| `BaselinesTest` | 7 of 12 for ODMRP, 5 of 12 for SMF | Stale media, or a low live share | A number of passes in 12 seeds |
| `BundledScenariosTest`, `pinned` | 6 of 18 | A join of 2.52 s passed the known 2.5 s | 12 of 20; joins within 3 s |
| `BootingCrowdTest` | 3 of 10 | A flood takes up to 208 copies | 3 of 4; under 280 on each |
| `LossOrderTest`, `uplink-talkers` | 4 of 40 | The emergency's share falls to 0.92 | 9 of 40; 0.85 on each |
| `JitteryCellTest` | 2 of 45 | The base share falls to 0.75 | 4 of 24; 0.6 on each |
| `LossOrderTest.keepsMostSpeech…` | About half of the samples | Its limit of 0.89 was the mean itself, 0.898 with a deviation of 0.05 | A mean of 0.86 over 16 seeds; the bug that it guards gives 0.81 |

Each bound is about three standard deviations above the measured rate. A change that breaks a behavior on every seed still fails, as it did with one seed.
Most rows are weaknesses of the product that one lucky seed had hidden, and they remain open, except the [order of two emergencies](../bugs/alerts/new-alert-overtakes-a-fetch.md) and the [removed pin](../bugs/staff/suppressed-clock-reading.md).
A review took the tolerance out of `UnreachedRelayTest`, since the 5 s are a promise. It also tightened `pinned` to 10 of 20 (4 miss, one with a join of 2.9 s),
and `keepsMostSpeech…` to 0.87 over 32 seeds (their mean is 0.892).

Not changed:
- `LossOrderTest.refusesTalkersBeforeASlowRadioCollapses` fails with one or two extra draws, when a talker gets 0.16 or 0.27 of its speech through. That is a failure of admission, and no bound should admit it.
- The two overloads of `BundledScenariosTest` miss on 3 of 12 seeds, and may miss on 3 of 8. With 16 seeds, one extra draw met an inverted loss order for 9 s in total, against a limit of 8.
  More seeds find more of a heavy tail, so that change was undone.
- Other seeds than the tests' own showed the pinned feed at a live share of 0.05 and 0.26 in `pin-beside-emergency` (2 of 40), and no served feed in `downlink-pin` (1 of 24).
- Tests that fail on under about 5% of the seeds can have escaped the search.

An expected failure that showed only on some seeds (known-9, checker-1, viewer-3, outage-1) now passes either way. Searches print a `FailureRate` in a command of their own.

A wrong guess: `closerNodeForwards…` seemed to draw a hold-off of 0 ms. Counting that as a miss exposed the next line, which found no part in the frame.

## Nights

CI simulates six ordinary and six crisis nights. The limits in `check_regression.py` lie beyond the 99th percentile of 500 samples of six, drawn from
26 ordinary and 21 crisis nights of 4f563c45. Six nights catch only a collapse: the share of failed screens, 11% at the median, ranges from 0 to 33% in those samples.
A regression like the one above therefore still needs the [paired comparison](../../docs/reference/nights.md).

## The gate beside the nights

One run took 1,023 s. Another, of fb53f2fd on a 32-core AMD EPYC virtual machine that other jobs shared, took 472 s:

| Job | Starts, s | Ends, s |
|---|--:|--:|
| Build | 0 | 42 |
| Static checks of Java | 0 | 266 |
| Fuzzers, and the simulated tests outside `lab` | 42 | 144 |
| `lab`'s simulated tests; the longest takes 165 s | 42 | 239 |
| Nights; the slowest crisis takes 321 s | 42 | 367 |
| Gate; `ConsoleAcceptanceTest` takes 74 s | 367 | 472 |

For 128 s, at most seven single-threaded jobs held back the gate. With 32 cores it now starts when the simulated tests end. By these times CI would take 367 s, or about 800 s on the slower machine; neither was measured.
The critical path is then one crisis night on one core, whose cost [two rounds of work](cheap-nights.md) have not lowered further.
