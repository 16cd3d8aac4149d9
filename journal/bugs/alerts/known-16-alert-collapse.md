# A large load of alerts collapsed the radio

- **Found by:** The reproduction on node processes (`alert-deadline-on-emulated-radio`, row 29), model-run.
- **Symptom:** Three screens sent 10,500 alerts of 480 bytes in 19 s along a file of seven guards. The slowest took 31 s in the simulator.
- **Causes,** from traces of every message:
  1. Each screen flooded all three screens' records, and the spreader sent them again. The first guard heard little else, so the next guard's fetches collided there.
  2. A fetch named only the first hole of each chain, and the oldest chain starved the others.
  3. With few neighbors, differing digests counted as contention: a backoff of 200 ms for four datagrams.
  4. Each gossip datagram carried a filter, which requested again what the pull was already bringing.
  5. A lost datagram idled the link for 100 or 300 ms.
  6. The first two replies of a round used the alert class, whose seven attempts fall within one burst of a hidden terminal.
  7. The screens fetched from each other by radio, beside their LAN.
- **Fix:** `FloodBudget` leaves routine records over 100 kB/s to the pull, which follows the receiver. `CatchUpTimeout`, and small changes to `GapTable`, `RepairClient`, `RepairServer`, `FilterBroadcaster` and `Replicator`, remove the other causes.

| Variant, cumulative | Longest wait on seed 1, simulated s |
|---|---|
| Start | 31.4 |
| Fetch every hole | 40.0 |
| The flood budget, and no backoff among few neighbors | 13.4 |
| A short first timeout | 12.6 |
| No filter while the pull progresses; chains take turns | 6.7 |
| A timeout of 15 ms for every reply | 8.2 |
| Fetch over the LAN | 6.9 |
| A timeout of 30 ms; large replies wholly in the bulk class | 2.6 |

- **Wrong guesses:** I first blamed the one-hole fetch, and then idle time. Shorter timeouts only added duplicates and collisions. Windows of 4, 8, 32 and 64, and pauses of 0 and 1.2 ms, gave 4 to 12 s with no trend that held on a second seed.
- **Cost:** Above the budget, each receiver costs a unicast copy. When 240 guards each send two alerts of 480 bytes in 2 s, the slowest took 1.8 s instead of 1.3 (one run). `backlog` is unchanged.
- **On node processes,** the result follows the host's load. On 32 shared cores, two runs at a load average near 45 passed, with a p99 of 3.7 and 4.1 s (it was 33 to 36). Four runs at 70 to 120 failed, with 8 to 40 s. In the one that was read, the harness's own sends stalled for 2 s, and each node got under 10% of a core. An idle host was not available.
- **What is left:** The same rate for 5.4 s, from three guards of `gate`'s 16 devices, takes 11 s (it was over 15 s). Its channel is full of unicast copies, and I did not show whether broadcast repair could meet 5 s there.
- **Tests:** `LargeAlertLoadTest`, `CatchUpTimeoutTest`.
