# Alerts miss 5 s in heavy jams (open)

- **Found by:** The fault seeds 13001015 and 13001086 (model-run), now `chaos-13001015` and `chaos-13001086`. They were not repeated on node processes. Times are simulated.
- **Symptom:** Alerts and receipts take 5 to 8 s, and most arrive within a second of the jam's end. 3 of 3 and 12 of 12 simulation seeds fail.

## Causes

Every frame was attributed to the class that sent it. Airtime is what all nodes sent, in a second.

| Scenario | Load | Airtime that the jams leave | Airtime sent | Estimated slowdown, median |
|---|---|---|---|---|
| 13001015 | 20 guards fetch a rolled-back log of about 290 records | About 44 ms (jams of 59% and 89%) | 105 to 190 ms | 7 to 9, against 23 |
| 13001086 | A roll call of 163, just after all of them restarted | About 34 ms (75% and 86%), and 19 ms under a third jam | 320 to 470 ms | 4 to 11, against 30 or more |
| 2003830 | A roll call of 290 at 6 Mbps | 250 ms | 680 to 900 ms | 10 |

1. Without interface signals, the slowdown comes from received frames, which such a jam removes. All pacing then allows several times what fits.
2. A storm is recognized from digests, which do not arrive either. Senders in 13001086 therefore act as lone ones, and their unicast receipt requests are up to half of all frames.
3. Congested nodes forward no alert flood, so an origin hears no copy and repeats its own.
4. Nodes inside the crowd of 2003830 count as serving a passage, and spend up to 170 ms a second on rebroadcasts.

## Attempts

None made a seed pass, so none was kept.

| Attempt | Scenario and seeds | Late copies and saves, before | After |
|---|---|---|---|
| Against 2 and 3: in a silent crowd, only broadcast requests and no early retry; no repeats of a flood that nobody forwards | 13001086, 9 | 4,671 | 3,913 |
| Against 2, 3 and 4, with the early retry; a passage needs a neighbor with under 12 links | 13001086, 3 | 1,515 | 1,230 |
| The same | 13001015, 3 | 2,003 | 1,940 |
| The same | 2003830, 3 | 30,075 | 27,376 |

With no passages at all and gossip turns three times as far apart, 2003830 sent 400 to 570 ms instead of 680 to 900, and its logs grew no faster (one run).
**Wrong guess:** I expected less traffic to end the collisions. No fix of cause 1 was built, and it is not proven that the channel cannot carry these bytes.

## Also seen

When a whole crowd restarts with open emergencies, its [resolution queries](stores-1-resolved-behind-open-orders.md) took up to 2,800 frames and 24% of the channel for one second (`chaos-2004024`). No miss was traced to that.
In the same run, the holders around one lagging neighbor sent 970 frames of unicast digests in a second.

- **Test:** `AlertDeadlineKnownIssuesTest`, as expected failures.
