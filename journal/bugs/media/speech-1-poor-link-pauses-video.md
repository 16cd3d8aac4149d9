# One poor link pauses video for as long as anybody talks (speech-1)

Found by an independent test of the growing pause for voice (model-run), and a regression of it.

**How it showed.** Seven node processes, two feeds, one talker, 60% foreign traffic and a listener at the edge of range: the listener's neighbor froze for 9 to 11 s in two of two runs. Before the pause grew, no freeze passed 0.4 s, and voice was the same.

**Cause.** Each of the listener's repair requests renewed and doubled the pause, although video did not cause its losses.

**Fix.** The pause grows only for a loss on a link that costs under 128, and only at over 55% utilization or beside four feeds.

| Simulated, 12 seeds | Live share before | After | Voice before | After |
|---|---|---|---|---|
| Distant listener, three feeds, jam of 70% | 0.80 | 1.00 | 0.941 | 0.941 |
| Distant talker, two feeds, jam of 60%, edge loss of 0.75 | 0.82 | 0.98 | 0.849 | 0.835 |
| Distant talker, three feeds, jam of 70% | 0.64 | 0.87 | 0.958 | 0.962 |
| `jammed-cameras-voice`, 24 seeds | 0.08 | 0.09 | 0.921 | 0.909 |

**Not kept.** Pausing only from 55% cost `jammed-cameras-voice` 0.19 of its voice.

**Unchanged.** `pinned` misses a limit on 6 to 8 of 24 seeds, and on 2 before voice had its own timeouts. Neither a later pause nor keeping its signals changed that. It has [its own entry](pause-1-pinned-feed-misses-its-limits.md).

**Test.** `VideoPauseTest.listenerOnAPoorLinkStopsNoFeed`.
