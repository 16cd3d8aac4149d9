# Uplinks and bridges

All figures are simulated. A choked cell has 250 ms of delay, 300 ms of jitter and 10% loss each way.

## Who probes

If 2,400 guards probed two relays each second, the probes alone would take 3.6 Mbps of the 6 Mbps that four choked cells carry. An elected
guard in each neighborhood makes about 115 probers on Pemberton. A cold start of the whole venue sent 1,584 probes in 20 s and elected no bridge.

## Reaching an island within 5 s

The first version waited 2 s for the command gradient to time out, spread its first probes over 1.3 s and its election over 0.8 s. Chaos runs
found islands without a bridge for up to 4.6 s. Now the search starts 0.9 s after the last proof of a path, with spreads of 0.4 s and 0.3 s, and a
bridge without a reply for 0.8 s no longer suppresses the others. In two replayed failures the bridge was up at both ends after 1.3 s and 1.6 s.

The rest of the tail was loss and relay failover: on a choked cell, seven lost probes and a timeout take over 3 s. Alert delay between the island
venue and command, in ms, over 6 seeds with a relay crash, at 300 and 1,500 kbps:

| Variant | p50 | p90 | p99 |
|---|---|---|---|
| One relay | 475, 489 | 1,411, 1,625 | 2,204, 3,721 |
| One relay, small alert datagrams twice | 404, 399 | 1,750, 1,276 | 3,158, 2,739 |
| Two relays | 410, 393 | 689, 574 | 1,897, 1,531 |
| **Two relays, and twice** | 348, 336 | 486, 479 | 1,253, 1,175 |

The cost is up to four copies of each small alert in the cell. Repeats stop when the round trip shows a queue.

## Pacing

One adaptive rate for everything let an island's video fill a 257 kbps cell's 3 s buffer, and alerts took 7 s: the rate had grown to its maximum
while the link was idle. Video now has its own rate on a choked cell, which grows only while it is used.

Smoothing was also too slow in both directions. When a cell dropped from 50 Mbps to 200 kbps for 4 s, the queue was noticed after 2 s, and
video returned 7.5 s after the cell did. A round trip that changes threefold is now believed at once: 0.5 s, and 2 to 3 s. The half second of video
sent before any feedback still fills the buffer; only a limit on unacknowledged bytes would prevent that.

## Failure reports

Withdrawing a path when media reports a missed acknowledgement would cut off an island on one false report. A report only speeds up the probes,
and a path that failed recently is offered with a penalty instead of being withheld.
