# Media yields to overdue alerts

All figures are simulated.

## Problem

Six of chaos seeds 1 to 2,000 missed the 5 s alert deadline, five of them under jamming. Run with four other seeds each, those six scenarios
failed 8 of 24 times. With their cameras and talkers removed they failed 0 of 24. So media was taking airtime from alerts, against the
promised order.

Traces showed why priority did not help. Access classes do nothing against hidden terminals. And the existing rule, which suspended media
when a neighbor lagged and foreign traffic left under 30% of the time, relied on a load estimate that reads low without interface signals or
with a wide sense range. Meanwhile failing video multiplied its own signals: 3,400 custody offers and 700 copies of feed queries a second
among 120 devices.

## Options

| Change, in this order | Failed, of seeds 1 to 2,000 | The six scenarios, reseeded |
|---|---|---|
| None | 6 | 8 of 24 |
| A lag that persists suspends video after 0.5 s and voice after 1.2 s, at the lagging node too, if the channel is 25% busy | 2 | 2 of 24 |
| Repair in the alert class under contention, and feed queries in the video signal class, not the highest (measured together) | 0 | not run |

A lag is evidence that needs no estimate. Two guards keep it from costing media elsewhere: a backlog of over 400 records does not count, as its
catch-up is paced anyway, and a node suspends for at most 5 s in 30. With the first change, video's live share stayed at 1.000 in
`alert-storm.yaml` and `crush.yaml`, and voice at 0.998 or more in `backlog.yaml` (3 seeds each).

Seeds 1 to 2,000 guided these changes, so a clean run of them overstates the result; [chaos.md](chaos.md) has fresh seeds, and
[jammed-crowds.md](jammed-crowds.md) the later changes to the suspension.

## One device's lag

`sector.yaml` as real processes froze all 150 viewers for 750 to 1,040 ms at about 20 s, in three runs of three (wall clock), and never in the simulator.
Ten devices are paused at 20 s, so I first blamed a paused forwarder. But even the camera's own neighbors got nothing, and for close to 700 ms,
which is the length of a suspension. Ten other devices crash at 12 s. Their JVMs come back spread over 1.4 s, where the simulator's all return in one
instant. Each caught up in about 100 ms, but their lags chained into one episode, and the camera stopped.

An episode now belongs to one device. `MediaPreemptionTest` restarts 20 devices 200 ms apart: its longest freeze fell from 1,015 ms to under 500. In
six more runs with real processes the freeze p99 was 262 to 376 ms.

## A neighbor that cannot hear

The [independent check](independent-check.md) found that a device which is heard but cannot hear never catches up, so its healthy neighbors suspended
video until their budget ran out. The larger budget and the notices had made that worse than in 0.2.0. Such a lag now counts only on a saturated
channel, where a neighbor may have lost this node to the very collisions that the suspension removes.

| Longest freeze, seeds 1 to 3 of the check's scenario | |
|---|---|
| Before | 4.3, 7.0, 5.8 s |
| Never count a one-way neighbor | 0.9, 2.4, 1.7 s |
| **Count it on a saturated channel** | 0.9, 1.4, 1.7 s |

What remains is the 1.5 to 2 s until the neighbor's link report drops this node. The metrics of all 98 scenario runs were unchanged. Chaos seeds 6,001 to
8,000 had one late alert, not two; seed 6400's cause was not addressed, so its history has merely shifted.
