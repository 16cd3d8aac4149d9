# Admission by reservation

## Problem

In 0.4.0 a feed's first keyframe and its joins were the probe for room, and they broke the feeds beside it: a quarter of the admitted feeds were not served.
Fifteen shedding mechanisms with 124 constants then rationed what was left. All figures are simulated, on the field profile.

## Design

- One `CongestionMeter` on each device measures the load and each flow's part of it. The gradient carries the least headroom on the path to command.
- A source admits its feed from those two figures before the first frame, so a join waits for no round trip. Feeds that have just started count as reserved.
- One `Terminator` stops the last flows when capacity is lost.
- A forwarder's repairs spend a token budget for each feed.

Deleted: `AdmissionAdvert`, `AdmissionPlanner`, `Allocator`, `CapacityEstimator`, `ChannelState`, `Cutoffs`, `DelayAverage`, `NeighborCutoffs`, `NoticeSender`, `OverloadPolicy`,
`Preemption`, `RequestBudget` and `Termination`. They went together, not one at a time. `MediaPreemption` stays for the alerts' 5 s; its false triggers on nights 8 and 29 cost five to seven feeds each ([media-preemption.md](media-preemption.md)).

## Progress on seeds 0 to 89

| Build | Freeze p99, ms | Failed viewers, % | Served of 14 | Broken, % |
|---|---:|---:|---:|---:|
| 0.4.0 | 9,800 | 7.3 | 4.6 | 25 |
| Anypath and reservation, with the lease tree (54 nights) | 22,700 | 17.0 | 4.0 | 36 |
| The credit tree | 2,102 | 2.25 | 6.2 | 19 |
| Lower limits, and an allowance for the oldest feeds (73 nights) | 1,824 | 1.86 | 6.6 | 16 |
| Larger reservations, spaced keyframes on a crowded channel, and fewer copies | 1,257 | 0.60 | 6.7 | 8.4 |

## What each setting gains

One change each, on the same 30 overload nights. The served count has a standard error of about 0.25, so no row differs in it.

| Change | Failed viewers, % | Failed screens, % | Served of 14 | Broken, % |
|---|---:|---:|---:|---:|
| None | 1.53 | 5.6 | 6.73 | 15.8 |
| Less enhancement as the headroom runs out | 1.52 | 6.9 | 6.57 | 19.3 |
| Half the margin for resuming | 1.76 | 4.2 | 6.67 | 17.4 |
| A feed reserves 0.05 instead of 0.06 | 2.84 | 8.1 | 6.57 | 23.3 |
| Previews' credit decays more slowly | 2.50 | 7.8 | 6.53 | 19.3 |
| Terminate at 0.62 and after 8 late chunks, not 0.58 and 5 | 2.16 | 6.1 | 6.93 | 13.0 |
| Keyframes are spaced from a load of 0.42, not 0.48 | 1.30 | 6.7 | 6.80 | 15.7 |

On 60 busy and overload nights, a limit of 0.37 instead of 0.35 served 6.83 of 14, but 5.37 of 6 instead of 5.50.
On an earlier build, terminating at 0.56 instead of 0.64 or more halved the failed viewers (9.8% to 4.4%) and cost 0.7 feeds.
**Admitting more only trades the first feeds' viewers for later feeds,** so the last feed towards 7 must come from cheaper forwarding ([anypath.md](anypath.md#the-roofline-and-the-miss)).

## Load sweeps still fail

A sweep offers 1, then a quarter, then all of up to 20 feeds within 2 s, in a small venue. Half of the sweeps have a jam of 30 to 85%. It fails if more load costs a third of the served feeds or a tenth of the voice.
The goal allows 2% of failures. 0.4.0 failed 14 of 72, and this design 16 of the same 72. Seven of the eight that were traced have a jam above 60%.

| Guess | Change | Failed of 144 |
|---|---|---:|
| | None | 36 |
| Previews take the airtime under a jam | A limit on the number of previews, which also yield to feeds (four variants) | 36 to 39 |
| | No previews at all | 37 |
| The allowance admits too many feeds on a slow channel | The allowance falls with the slowdown, or its square | 34 of 130, 36 of 128 |
| The terminator is too slow there | Thresholds that fall with the slowdown (two variants) | 40 of 130, 37 of 128 |

All were wrong, and none was kept. A sweep's feeds last about 11 s, so one freeze of 2 s while the simultaneous starts settle leaves a feed unserved, although it runs well afterwards.
Under a jam that covers the viewers or the path and not the source, the source also sees headroom that is not there. Those are the traced causes; neither has a fix yet. [keyframe-storms.md](keyframe-storms.md#load-sweeps) has a third, and later changes to the limits.
