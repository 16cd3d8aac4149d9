# A new alert overtook the lost one that its sender was fetching

**Found by** running `LostDiskOrderTest` on other seeds than its own. All figures are simulated.

**Symptom.** A full disk loses guard 1's emergency, which only guard 2 holds. Guard 1 restarts and sends another. Guard 3, which hears only guard 1, showed the second one first on 17 of 100 seeds.

**A wrong guess.** The sender listens for 600 ms before it floods, and the test restores guard 2's link late, so I expected a missed digest.
Traces showed the opposite: the sender had guard 2's heads, and its flood had the merge in front.

**Cause.** Guard 3 refused the flooded record, as it should, and fetched both chains from the sender. That raced with the sender's own fetch from guard 2.
If guard 3 won, the sender could not supply the old chain, and so packed the merge *behind* the record. That form is meant for an old chain that is lost for good, and is accepted at once.

| Option | Verdict |
|---|---|
| Hold the flood until the sender has its old records | Not built. An emergency would wait for a backlog, even at neighbors that have it. |
| Always pack the merge in front | With no timeout, the new alert never enters the log if the only holder crashes. A test covers that. |
| **Treat the advertised heads as available for 2 s** | Chosen. Only a neighbor that lacks the old chain waits, and it lists the emergency as urgent meanwhile. |

| Guard 2's link returns after | Wrong order before | After |
|---|---|---|
| 400 ms | 739 of 3,000 | 0 of 3,000 |
| 500 ms | 17 of 100 | 14 of 3,000 |

**What is left** is known-1. The sender floods at 750 ms, and beacons are up to 300 ms apart. In the six traces that I read of those 14, guard 2's first digest came after the flood, so the sender
could not know of the alert. A longer wait would only move that edge, and delay every emergency after such a restart. The earlier alert is then marked `late`.

**Tests.** `LostDiskOrderTest` requires the true order on every seed at 400 ms, and at 500 ms the mark on every seed and the order on 96 of 100.
