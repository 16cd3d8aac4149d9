# Cheaper nights

Every change to the protocol is judged on paired random nights, so their CPU time sets how many ideas get tried. The target was 0.65 of commit 4f563c45's time with a byte-identical history, and the goal 0.5.

**The result is 0.73, which misses the target.** Figures are process CPU time on a 32-core Ice Lake virtual machine with a load average of 50 to 90. Old and new ran at the same time on the same two cores.
The new build is 4f563c45 with only these changes. One run varies by about 5%, and by 15% between hours.

| Ordinary nights 9000 to 9005, one worker, tool included | CPU, s | Each night's wall time, s |
|---|---|---|
| 4f563c45: a JVM for each night, then a second parse of the history | 1,501 | 248, 228, 264, 219, 272, 250 |
| Now | 1,101 | 211, 154, 213, 141, 223, 187 |

All six histories are byte-identical, as was crisis night 9001. Every metric, feed share and viewer's time equals that of an independent checker within 1e-6.

## Each change

| Change | Measured | Kept |
|---|---|---|
| `AirtimeProbe` computes the sense range once. It had rebuilt the fading table for each station. | Night 9001: 192 to 156 s. Night 9000: 187 to 154 s. | Yes |
| `guardmesh batch`: one JVM runs a worker's nights. | Night 9000: 154 s first, 129 s as the fourth. Night 9001 as the second: 144 s. | Yes |
| Scores come from `sim`'s own `metrics.json` and `feeds.json`. Only another build's history is checked again. | About 3 s for each night. | Yes |
| `batch` inlines more (1500, 200, 10). | A shortened night, third in its JVM: 58.7 to 55.8 s. The first costs 34 s more. It pays after about five whole nights. | Yes |
| HotSpot's default inlining (2500, 325, 15). | Night 9001, second: 150 to 143 s. The first costs 35 s more. No better than the row above. | No |
| Non-temporal allocation prefetch, a 3 GB heap and a tenuring threshold of 1, together. | 58.7 to 59.0 s. | No |
| JDK 25 with `-XX:+UseCompactObjectHeaders`. | 58.7 to 53.1 s, with the same history. | No: the project builds on 17. `JAVA_HOME` and `GUARDMESH_JAVA_OPTS` select it. |
| A hand-written XChaCha20-Poly1305. | Not run. The whole cipher is 4.8% of a night. | No: ciphers come from a library. |

One JVM for all workers would compile only once. It was not built: a worker that gets no core would stall the others at each collection, and one crash would lose every night in progress.

## What stands in the way

`perf` over 40 s of night 9001, the second in its JVM:

| Part | Share |
|---|---|
| The nodes: `core`, with transport 30%, link 15% and routing 6% | 61% |
| Collections, dispatch stubs and the cipher, nearly all for the nodes | 14% |
| The emulator; its innermost loop is 4.9% | 11% |
| The simulator's event loop and devices | 9% |
| Garbage collection and compilation | 4% |
| Probes, clients, the history and the checker together | under 2% |

No method exceeds 5%. The hottest lines are first touches of a node's objects, such as `StreamTable.find` and `NeighborTable.findOrAdd`, which already use flat tables.
So the time appears to be cache misses; this machine has no hardware counters to confirm it. 700 nodes take turns, and each handles one datagram in a turn. Several in a turn would need a window longer than the 0.5 ms processing delay, which changes the model.

Estimated from the profile, and not built: a linked list for a device's arrivals (2%), each sender's mean power and shadowing cached for one shadowing step (1.5%), and passing the plaintext with a datagram (2%, and the simulator would no longer run decryption).
Together they would give 0.69. **The remaining lever is the protocol:** a night has 10.5 million receptions of 418,000 datagrams, and its cost follows them.

## Wrong guesses

- An earlier study measured 0.6 on an EPYC machine, with the hand-written cipher. A warm JVM was expected to give the same here. It saves the compiler's 20 s, but the main thread is only 5% faster.
- JFR put 3.3% in `SimulatedDisk.startSync`. `perf` shows nothing there: JFR seems to attribute samples in dispatch stubs to an unrelated frame.
- Not writing the history looked like a gain. The writer and the checker are 0.5%.

## Second round: cache misses

**The target of 0.65 is still missed, and no gain showed above the noise.** The base is 440f09df. Figures are wall-clock CPU time on one core of the same machine, at a load average near 40.
Night 9001 was cut to 10 s and crisis 9 to 13 s. Their histories are byte-identical with all changes below. Neither 4f563c45 nor a whole night was run.

A C program measured the machine: a dependent load takes 22 ns within 512 KB, 146 ns within 2 MB and 170 to 260 ns within 32 MB. Independent loads take 36 ns each, so only about five overlap.
A node's wake-up costs 22 µs, the radio included. Similar runs took 86 and 163 s a few minutes apart, so each pair below ran at the same time on one core, once.

| Build | Workload | Base, user s | New, user s |
|---|---|---|---|
| All changes | Night 9001 | 139 | 139 |
| All changes | Crisis 9 | 167 | 172 |
| The kept changes | Night 9001, 6 s of warm-up and 10 s | 156 | 152 |

Each change's own share is from one JFR profile of night 9001 for each build, in percent of the base's main thread, scaled by code that did not change.

| Change | Before | After | Kept |
|---|---|---|---|
| Upper bounds on shadowing and fading, from 9 KB of tables, exclude a frame's distant candidates before the 160 KB of exact tables are read | 7.6 | 3.9 | Yes. `perf` agrees: 5.6 to 2.4. |
| `UpstreamTable` searches flat IDs, and rates each entry once in an eviction | 2.2 | 0.9 | Yes |
| `SlowReceiver` sums the base load only behind a queue | 0.8 | 0.2 | Yes |
| `Backbone` reads a neighbor's report only where it needs it | Not profiled | | Yes: it only moves an expression. |
| A linked list for a device's arrivals | 4.4 | 2.9 | No |
| `NeighborTable` holds the radio's list directly | 1.2 | 0.6 | No |
| Flat keys in `Acknowledger` | 1.2 | 0.9 | No |
| Range estimators by neighbor slot | 1.8 | 1.5 | No |
| A stream cache of 128 slots, by hash | 1.5 | 1.3 | No |
| `CommandTicks` keeps the last site's counter | 0.9 | 0.7 | No |
| `TimerQueue` compares flat deadlines | 0.7 | 0.6 | No |

These add up to 9 points, but the whole profile fell by only 6, and the pairs by nothing. A removed miss probably moves to the next reader of the object, or had overlapped another.
The rejected rows add state for a gain that no pair confirms: [cheap-nights-flat-keys.patch](cheap-nights-flat-keys.patch), on 8e8c5036.

### Prefetching

[cheap-nights-prefetch.patch](cheap-nights-prefetch.patch), on 440f09df, finds the devices that wake within 50 µs and loads their objects level by level, by reflection, so that the misses overlap.
One run drew a mode for each 1.5 ms of simulated time, which removes the machine's variation. Each row has about 250,000 wake-ups.

| Objects loaded ahead | µs for each wake-up | Of that, prefetching |
|---|---|---|
| None | 22.0 | |
| The link layer's and the sender's | 22.5 | 2.1 |
| Also each message's handler and its fields | 22.4 | 2.9 |
| Also the stream's | 23.3 | 4.1 |
| The same, 120 µs ahead | 24.5 | 4.1 |
| One more level of fields | 26.3 | 7.5 |

It saves about what it costs. The guess was 25%, from ten overlapping loads.

### The compiler

The two compilers take 20% to 28% of a shortened night, and on one core its first 2 simulated seconds take 23 s. Night 9001 with 6 s of warm-up, run side by side:

| Options | Without, user s | With, user s |
|---|---|---|
| `-Xbatch` | 96 | 112 |
| `-Xbatch -XX:-TieredCompilation` | 96 | 132 |
| No loop unrolling, peeling, unswitching, predication or range check elimination | 110 | 109 |

What is left is `batch`, JDK 25 with compact headers (10% above), and fewer receptions.

## The limit of a join

`tools/nights/join_limit.py` needs only the standard library, because a night's Nakagami shape is an integer. Against a version with NumPy and SciPy, on 6,700 routes of three venues, the median ratio is 1.00 and 98% are within 3%. Routes of nearly equal cost differ by up to 22%.
It costs 0.7 s for each night, and parses only the history's captures and restarts. On the six nights above, 4f563c45 has a `join_over_limit_p99` of 6.3 (4.6 to 7.3 by night). Crisis nights have no such score, because their guards leave their posts.
