# Alerts that missed 5 s in chaos scenarios (rows 1 and 20 to 26)

Chaos found these scenarios, which are kept as `scenarios/regressions/chaos-N.yaml`. A model traced every message of their failing runs. The **wait** is the longest simulated time
for which a connected device lacked a saved alert, or a sender its receipts. The scenarios guided the changes, so they overstate the gain.

## Causes and fixes

| Scenario | Cause | Fix | Test |
|---|---|---|---|
| 940034 | A crowd restarted in a jam. No announcement arrived, so all 63 guards became bridges, and offered a slow cell three to four times its capacity. The one guard that needed the cell waited in its queue. | A jammed crowd spreads its elections on a slow cell. A guard with an unsaved alert does not wait. | `SlowCellTest` |
| 940034, 2001667 | A record crossed each bridge as a push, a repeat and a flood. Link state yielded only to small repairs. Every bridge pushed the same records up, and searches went on at five probes a second. | No flood follows a push. Repeats have a budget. Link state yields to every repair. On a path with a queue, a guard defers others' records, searches once a second, and stays bridge through a lost probe. | The sweeps below only |
| 8001312 | Without a busy time, nodes in a jam heard nothing and estimated an idle channel for 2 s. Their video kept it so. | None. A pause of video at the onset of a severe silence [was withdrawn](../media/burst-1-video-pause-after-leaving-a-group.md). | None |
| 7002735, 7004008 | The last unsaved senders of a burst still waited about 1 s between requests. | After 2 s, a sender that hears others' receipts asks every 200 to 400 ms. | `SavingTest` |
| 2004024 | A summary that a poor link lost was repeated only at the holder's next digest, 2.5 s later. | `SummaryRetry`. **It did not lower this scenario's rate.** | `PoorLinkRepairTest` |

## Results

Failed simulation seeds, and the mean wait in seconds.

| Scenario | Before | After |
|---|---|---|
| 940034 | 12 of 12; 7.9 | 0 of 20; 4.0 (1 of 20 on a build shortly before) |
| 8001312 | 4 of 12; 4.3 | 2 of 20; 4.0 |
| 7004008 | 1 of 8; 4.4 | 2 of 20; 4.4 |
| 941100 | 0 of 8; 3.9 | 3 of 10; 4.1 (1 of 20 before the last two fixes and other changes to uplinks) |
| 7002735 | 1 of 8; 3.4 | 0 of 20; 3.4 * |
| 920579 | 1 of 12; 4.1 | 0 of 20; 4.2 * |
| 2001667 | 6 of 12; 5.5 | 6 of 20; 4.8 |
| 2004024 | 3 of 6; 5.4 | 8 of 10; 5.6 (6 of 9 without `SummaryRetry`) |

\* Before the last two fixes. The runs of 2004024 ended after 25 s. **Only 940034 differs by more than the noise.** The faster receipt requests lowered the slowest save by 0.35 s on average over 16 runs of 7002735 and 7004008.

941100 was later traced to [short-lived bridges](row-1-short-lived-bridges.md). Of the first 100 fresh fault seeds from 11000000, none failed, which is too few to show a change from one in 600.

## Rejected

| Option | Result |
|---|---|
| A third copy of a repair | 7499 failed 5 of 60 instead of 3. |
| No election while the candidate's own path has a queue | No gain on 903101 or 2001667. |
| Search once a round trip on a path with a queue | 903101 failed 6 of 54 instead of 2 of 60: a relay's pause leaves round trips of 4 s. |
| Ask the holder that was heard last, in place of a silent source | 2004024 failed 7 of 10 instead of 8. |

## What is left

None of these is proven impossible. `AlertDeadlineKnownIssuesTest` expects a miss in 2001667, 2003830, 2004024, 7004008, 8001312 (6 of 24 seeds in a later review) and 13000415.

- **940034:** the first push starts 2 s after the boot, and the remaining bridges still raise the round trip to 1.4 s.
- **2001667:** one-way links split a file into about 13 islands that each need a bridge. A feed has already filled their 378 kbps cell when 63 emergencies start.
- **2003830:** gossip offers about 0.9 s of airtime a second at 6 Mbps, where the jam leaves 0.25 s. Not changed.
- **2004024:** one or two links with 50% loss lead into a crowd whose own video and link state fill its channel. In one trace, 1 of 11 summaries and 1 of about 30 fetches arrived.
- **7002090 (row 26):** suspension fetches have no backoff in a jam, and their 2 s timeout adds to the alert's path. Not changed, since a run takes a minute and one in six fails.
- **Row 30** was never reproduced, and row 19 was not worked on.
