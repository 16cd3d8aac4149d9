# A bottleneck at the receiver

## Problem

The [independent check](independent-check.md) limits what each device receives to 1.5 to 6 Mbps, with a queue of 64 datagrams for each access class.
Only 0 to 10% of base frames were shown at the lower rates. A driver that broadcasts at a low rate would behave much the same.

The guess was that the limit drops packets without delay, so that loss should feed the governor. Logging each node's estimates in a real run showed otherwise.
Receivers' links were full, yet their media code saw no symbol at all, while the cameras sent 4 Mbps.

1. Beacons are not delayed, but video is, by up to 0.5 s. Receivers learned of chunks from signals that overtook them, and asked for them again and again.
2. Once more than 63 datagrams had overtaken one, the replay window dropped it. The whole capacity then carried data that was discarded.

## What was tried

`ReceiverBottleneck`, in the tests, adds such a limit to the simulator. Shares are of base frames, in simulated time.

| Three feeds on 19 devices without interface signals, 6 seeds | 1.5 Mbps | 2 Mbps | 2.5 Mbps |
|---|---|---|---|
| Version 0.2.0 | 0.17 | 0.37 | 0.48 |
| With the new [admission rules](dead-ends.md#a-partition-read-as-overload) | 0.04 | 0.11 | 0.31 |
| ... and a replay window of 256 | 0.16 | 0.33 | 0.60 |
| ... and receivers that ration repairs and tell their neighbors to shed enhancement | 0.34 | 0.57 | 0.70 |

| Idea | Result |
|---|---|
| Estimate the capacity from loss, and give the governor traffic over capacity | No gain with deep queues; 0.29 against 0.49 with a queue of 3. |
| Cameras suspend when most neighbors report a bottleneck | 0.47 against 0.40 at 2 Mbps, but 0.20 against 0.23 at 1.5, and all cameras stayed off for seconds afterwards. Dropped. |
| Ration repairs after loss too | 0.46 against 0.78 with a queue of 3: lost data does need repair. |
| Shed enhancement at 50% loss on clean links | It almost never fired. |
| ... at 30% | 0.53 against 0.38 behind a shallow queue that ignores classes. But collisions lose as much: `fight.yaml`'s enhancement fell from 0.94 to 0.63. Dropped. |
| Fewer keyframes while a neighbor reports | No clear gain. |

So delay is the only signal. The last tuning used two feeds on 12 devices with signals, and 8 seeds:

| Detection; gap between repair requests | 1.4 Mbps | 1.8 Mbps | 2.4 Mbps |
|---|---|---|---|
| Version 0.2.0 | 0.04 | 0.03 | 0.09 |
| Half of 24 symbols 100 ms late; 400 ms | 0.55 | 0.73 | 0.92 |
| The same; 100 ms | 0.45 | 0.89 | 1.00 |
| Half of 12 symbols 50 ms late; 150 ms | 0.76 | 0.95 | 1.00 |
| Every symbol 50 ms late for 100 ms; 150 ms | 0.68 | 0.89 | 1.00 |
| **Every symbol 50 ms late for 30 ms; 150 ms** | 0.75 | 0.98 | 1.00 |

The last rule is CoDel's. Unlike a count, it ignores the burst of late symbols that follows a host's stall.
[independent-check.md](independent-check.md) has the runs with real processes.

## What is left

No base layer is shed for a bottleneck, so when the base layers alone do not fit, all of them suffer: the audit's three feeds need more than 2.5 Mbps where
they cross. Suspending feeds in an order that all cameras share would keep one whole. A policer without a queue is not detected; it is less harmful, as repairs work there.

## With the allocator

The [allocator](allocator.md) has no such detector. The audit's base share at 2.5 Mbps was 0.07 at ec38f67, and 0.31 in one run at fe2a220; the cause is unconfirmed.
Restoring the detector gained nothing (simulated at 9eb34db: 18 devices, three feeds, no signals, four seeds), so it was dropped. Repair requests barely fell, so it may rarely have fired.

| Base share | 1.5 Mbps | 2.5 Mbps | 4 Mbps |
|---|---|---|---|
| No detector | 0.31 | 0.41 | 0.92 |
| The detector, 150 ms between requests, and shedding | 0.27 | 0.39 | 0.96 |
| ... and a lower capacity | 0.31 | 0.42 | 0.79 |
