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

## The limit of a join

`tools/nights/join_limit.py` needs only the standard library, because a night's Nakagami shape is an integer. Against a version with NumPy and SciPy, on 6,700 routes of three venues, the median ratio is 1.00 and 98% are within 3%. Routes of nearly equal cost differ by up to 22%.
It costs 0.7 s for each night, and parses only the history's captures and restarts. On the six nights above, 4f563c45 has a `join_over_limit_p99` of 6.3 (4.6 to 7.3 by night). Crisis nights have no such score, because their guards leave their posts.
