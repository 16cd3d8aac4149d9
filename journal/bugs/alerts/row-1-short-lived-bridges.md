# Short-lived bridges delayed alerts on a slow cell

- **Found by:** Simulation seeds of `chaos-941100`, and the fault seed 13000256 (model-run). The earlier fixes of [row 1](row-1-alert-deadline.md) were suspected, but the traces led to the election.
- **Symptom:** Alerts took 5 to 8 s between two groups that each had a slow cell.
- **Causes:**
  1. A marginal link passed an announcement of the other group's bridge now and then, but no alerts. Each one ended the group's own bridge, which came back a second later.
  2. A guard that had resigned discarded the relay's summary, so its successor began the exchange again.
  3. Seven of ten bridges resigned within 300 ms (`chaos-2001667`), after starting an exchange. The relay served each until its resignation had passed the cell's queue: 12 at once, with three times the cell's capacity.
- **Fix:** A bridge that follows another carries nothing for 300 ms. A group's bridge then ignores distant ones for 2.5 s. A guard that has resigned still answers a summary.

| Scenario | Failed seeds before | After |
|---|---|---|
| 941100 | 3 of 40 | 1 of 60 |
| 2001667 | 9 of 20 | 4 of 20 |
| 7499 | 7 of 150 | 2 of 100 |
| 903101 | 2 of 100 | 3 of 100 |
| 940034 | 0 of 20 | 1 of 20 |
| 13000256 | 1 of 2 | 0 of 4 |

No single row exceeds the noise, and the scenarios guided the changes.

| Rejected | Result |
|---|---|
| Resign only to a distant bridge that has been known for 1 s | 941100 0 of 40, but 2001667 16 of 20 |
| Only the answer after resigning | 941100 0 of 60, but 2001667 16 of 20 |
| Only the probation | 2001667 5 of 20, but 941100 6 of 30 |
| A probation of 150 ms | 2001667 11 of 20 |
| A probation at a boot's first election too | 7499 took 0.2 s longer on average |

- **Cost:** A change of bridge on a slow cell takes 300 ms longer. Groups can have more than one bridge for 2.5 s.
- **What is left:** Several bridges still push the same records. In 2001667, 15 kB of records took 250 kB of the cell.
- **Test:** `BridgeChangeTest`.

`BridgeChangeTest.keepsTheDeadlineBehindAMarginalLinkAfterItsTerm` shows what remains of 941100, as an expected failure: once its term is over, a bridge resigns to announcements over a link that passes no alerts.
