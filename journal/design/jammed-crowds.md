# Alerts in a jammed crowd

All figures are simulated. The measure is each run's longest wait for an alert while connected; the promise is 5 s, and a wait under 1.5 s counts as 0.
A set's mean moves by about 150 ms between equivalent builds, so smaller differences mean nothing.

## Problem

Chaos seeds 3212, 3957 and 3377 missed the deadline under jamming. I had assumed that the late device's fetches stalled in its own queue. They did not:
its queue was empty, and its unicasts over clean links went unanswered. Around it about 1,800 frames a second were offered and it
received 48. Every waiting station contends for the same short gap between foreign bursts, and the highest access class, which alerts used, has four slots.

Most of those frames carried no alert: early beacons, link state, flood backups and media floods. Their budgets scale with the free airtime, but their
bursts do not. Collided frames also read as foreign traffic, so utilization, which paced repair, read low. In 3377 the cause differed: video from the
holder's other neighbors deafened it, and they could not hear the device that lagged.

## First set: 15 slow scenarios, 60 runs

| Variant, cumulative | Mean, ms | Over 5 s |
|---|---|---|
| Before | 4,040 | 11 |
| No backups or early beacons above 60% utilization; control and media floods yield to overdue alerts | 3,908 | 8 |
| No promotion to the highest access class | 3,703 | 7 |
| Decide by neighbor count, not utilization | 3,571 | 8 |
| A one-hop overdue notice; 1.5 s suspensions with a larger budget; a sparse node retries sooner and longer | 3,012 | 3 |
| Broadcast fetches and replies | 2,674 | 2 |

Each removed from the last row by itself:

| Without | Mean, ms | Over 5 s |
|---|---|---|
| The notice | 3,362 | 6 |
| The longer suspension | 3,127 | 3 |
| Holding control traffic | 3,042 | 5 |
| Broadcast fetches | 3,012 | 3 |
| The rules on backups and early beacons | 2,951 | 5 |
| Staying in the alert class | 2,941 | 2 |
| Suspending media floods | 2,899 | 2 |
| The larger budget | 2,754 | 5 |

Broadcast fetches *without* the notice made things worse (4,017 ms, 14 misses). Scaling the control budget's burst, the lowest access class, and a
saturation threshold of 40% gained nothing. On a second set (11 scenarios, 77 runs), counting two unanswered fetches as an overdue record took 3,017 ms
to 2,724: while records keep arriving, counts hide the one that stays missing. A unicast on every second retry gave 2,572.

## A harder case, found by its own regression test

I wrote a test with 121 devices, a 40 m sense range, 88% jamming, a feed, a talker and 60 alerts in 2 s, and expected it to pass. It failed on every seed:
alerts were still missing when the run ended, 10 s later. A device received 25 frames a second, and few of them held a record. So frames must carry
records and not requests.

| Variant, cumulative | Mean, ms | Over 5 s, of 10 |
|---|---|---|
| As above | over 9,900 | 10 |
| No separate digests, notices in beacons, 40 ms of fetch backoff for each contender | 7,019 | 9 |
| Any holder answers overheard fetches; repaired records wait to fill a datagram | 6,910 | 9 |
| 100 ms for each contender; receipt requests spread over 1 s more | 5,371 | 6 |
| Delivery queries wait, since each one floods when routes are broken | 4,713 | 3 |
| The disagreement estimate follows four times faster | 4,355 | 1 |

Answering lagging digests too, with longer slots, then took 4,568 ms to 4,032 (20 runs). Halving beacons and batching floods gained nothing. The final code has
3,926 ms and 1 miss in 20, by 3 ms. This case stays at the limit, so an unrelated change can fail `RepairUnderLoadTest` by shifting its history.

## What these changes broke

| Symptom | Cause | Fix |
|---|---|---|
| `crush.yaml`: voice 0.81 to 0.87, joins up to 1.9 s, alerts up to 3.5 s | The crush's own collisions read as saturation for a moment. Nodes drew 3 s backoffs, the lag persisted, and notices spread the suspension. | The rules need a second of saturation, and backoffs end with it: voice 0.998, alerts 1.6 s. |
| `overload.yaml`, seed 1: the shedding order was inverted for 4 s | Long suspensions in a group of 11. Probably, after each one, video, with its longer age limit, can still be repaired and voice cannot. | The long suspension is for crowds only, and video stays off 1.1 s longer: at most 1 s in 30 runs. |
| Voice frames played twice, in one run of the harder case | An old fault. A stream expired while its chunks came from an unverified neighbor, returned, and replayed its cache. | The last played time outlives the stream. No test aims at this; only that run was replayed. |

These fixes cost some of the gain. The second set had 2,390 ms and no miss before them, and has 2,623 ms and 2 misses of 77 with them. It was chosen from the slowest of
4,000 scenarios. In the first set, the suspensions cost 4% of the voice frames.

## The harder case after the media rewrite

After the allocator landed, the test failed on 18 of 18 seeds. This time I counted every datagram by its main message. About 600 small frames a second fit. In the first second of the alerts, 2,663 were
offered, and 130 of them were alert floods. Routed packets, their acknowledgements and their floods were 1,022, and joins 544. The suspension had covered only broadcasts, and began only when a record was 700 ms overdue.
From here on, the measure also includes the wait for a save.

| Variant (18 to 49 seeds) | Mean, ms | Over 5 s |
|---|---|---|
| Before | 5,872 | 18 of 18 |
| The suspension covers unicasts; three records in 2 s start it; no unicast receipt requests in a storm | 3,490 | 0 of 18 |
| ... without the early start | 3,881 | 1 of 18 |
| ... with the unicast receipt requests | 4,119 | 1 of 18 |
| It also covers routed limit reports, and delivery queries wait for the save (dcd32f0) | 2,971 | 0 of 49 |
| With the spacing of datagrams from [dense-collapse.md](dense-collapse.md) (ee3262f) | 1,912 | 0 of 41; the worst is 2.9 s |

Voice rose from 0.35 to 0.57 of its frames too, because media's signals had also been colliding with media. Spacing datagrams only during a suspension gained nothing: the damage is done before it starts.
