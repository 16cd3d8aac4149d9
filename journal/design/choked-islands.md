# Chaos seeds 7499 and 903101

0.3.0 generated both, and they are kept in `scenarios/regressions/`. Each is run with several seeds here, since any change shifts a history. The **wait** is the longest time for which a device
lacked a saved alert while connected to a holder, in simulated ms. Reseeded, 0.3.0 fails 5 of 8 runs of 7499, and 3 of 8 of 903101.

## 7499: an island that still hears the mesh

I expected the relay's restart to be the cause. A trace showed an island that elected its bridge 4 s after a one-way cut. Its guards still heard command's
ticks, and a tick counts while any one link seems two-way. Weak links time out last, so one of them kept the whole island "connected" for 3.3 s.

| Variant, cumulative | Mean wait | Runs that broke a promise |
|---|---|---|
| Start | 5,751 | 6 of 8 |
| A guard is also isolated once a third of its well-heard, verified neighbors have dropped it | 4,551 | 3 of 8 |
| Check at each beacon; pace the search by two-way neighbors; prefer two-way witnesses and sources; later routing changes | 4,818 | 3 of 10 |
| Send a push's second copy 50 ms later; a lower bar for "well heard" | 4,208 | 3 of 12 |
| A guard that already has a relay counts unverified neighbors too, which covers one that rebooted behind the cut | 3,464 | 0 of 12 |
| The same, after later changes to media, routing and booting | 3,754 | 2 of 12 |

In 0.3.0, bundles of about 560 to 705 bytes were repeated neither by the pacer nor by the pusher. My first fix queued every bundle twice, and traces then showed "1%" double losses far too often:
both copies of a small bundle were packed into one datagram. The isolation rule adds no election and no probe on `sector.yaml` and `sector-field.yaml` (seed 1).

## 903101: a congested relay

Several islands share a relay that is capped at 34 kB/s, and that resumes from a 4.7 s pause just after 42 alerts. In the next second it is offered about twice its capacity.
Its queue doubles the round trip, paths are graded poor, 40 guards keep searching (10 to 15 kB/s), and each new bridge brings pushes, summaries and link state.

| Variant | Mean wait | Runs that broke a promise |
|---|---|---|
| Start | 4,199 | 2 of 8 |
| The relay sends summaries only to bridges that differ; the changes above | 4,044 | 2 of 12 |
| **Kept:** also, media and link state of all bridges yield to a repair | 4,068 | 2 of 12 |
| They yield to any alert datagram (link state could starve) | 3,602 | 0 of 12 |
| No second copy of what the pacer repeats | 4,030 | 3 of 16 |
| That, and a fetch timeout of 600 ms; a confirmation timeout of 1.3 s; 10 tolerated probes | 4,288; 4,074; 4,107 | 5; 5; 4 of 16 |
| No push from an old summary, no copies with over 3 bridges, 300 ms of lingering, a bridge timeout of 1.25 s | 3,644 | 2 of 16 |

After the media rewrite:

| Variant | Mean wait | Runs that broke a promise |
|---|---|---|
| With over 3 bridges, the relay waits for a second differing digest | 4,503 | 5 of 16 |
| **Kept:** no further change | 4,580 | 5 of 16 |
| A push timeout of at most 1.1 s, and a bridge timeout of 1.25 s | 4,647 | 6 of 16 |
| Video's repair requests yield too | 4,247 | 5 of 16 |
| That, and small alert datagrams batched for 60 ms | 4,395 | 6 of 16 |

No variant differs from the others beyond the noise of so few runs. The kept one at least restores the loss order: video no longer takes 20 kB/s while alerts wait.
What seemed to be missing was one congestion controller for the relay's whole uplink side.

## Where the bytes went

Campaign 2000000 added five seeds of this kind. Counting each uplink datagram showed that the mesh itself filled the queues. From here on, the wait also includes saves.

| Seed | Finding | Change |
|---|---|---|
| 2003777 | Each flood crossed alone and twice, to and from every bridge: 780 kB/s offered. | Batching, a budget for second copies, and no flood returns to a relay. 6.3 s to 2.6. |
| 2001675 | A relay with 39 kB/s sent up to 180 kB/s of video, mostly to guards that had stopped probing while their path was fast. | Old feedback does not count as fast. 4.8 s to 2.0. |
| 2004415 | A guard sent video into a 3 s queue, because the probe replies that would report the queue were lost or late. | Video stops without feedback, and a round trip over 1.4 s is a queue. 7.4 s to 2.3, but one build in between missed on 2 of 3 seeds. |
| 2004608 | Digests, summaries and receipt requests of ten bridges to two relays were the cell's whole 41 kB/s. | Two heads in a digest, no hash for an empty bucket, fewer probes of the second relay, and paced receipt requests. 2 of 30 seeds miss. |
| 903101 | The relay pushed the same records to several bridges of one island, and pushed them again while they were still queued. | Loss detection by acknowledged timestamp, and one push budget for a relay that is the bottleneck. |
| 7499 | Pushes of both directions stalled until the pull took over, probably where two senders shared a bucket. | The bucket count varies. |

| Variant (24 or 30 seeds): mean wait in ms, and misses | 7499 | 903101 | 2004608 |
|---|---|---|---|
| All second copies in one budget; loss detection by timestamp | 4,265; 5 | 3,662; 3 | 3,718; 1 |
| Repairs of up to two datagrams always go twice; the relay holds video | 3,882; 1 | 3,486; 3 | 3,942; 5 |
| Up to ten, unless the path has a queue; the relay's push budget | 3,865; 3 | 3,242; 0 | 3,946; 4 |
| **Kept:** varying buckets, more frequent small summaries, fewer probes | 3,728; 0 | 3,369; 1 | 3,608; 2 |
| The same at ee3262f, after changes to media, on 41 seeds | 3,877; 3 | 3,406; 3 | |

Worse: a minimum rate of 32 kbps under congestion (8 misses of 36, against 5). No measurable gain, and removed: a replaced bridge that stays for 2 s, a shorter linger, a confirmation timeout of 1.4 s,
and immediate repeats of small pushes. The relay's hold on video made no measurable difference here either. It is kept because two traces showed 40 kB of video filling the relay's queue at the critical second.

**Both regressions still miss on 3 of 41 seeds,** 7499 by up to 0.7 s and 903101 by up to 1.3 s. For 903101 that is down from about a third. For 7499 the difference from 2 of 12 is within the noise, and its mean has not moved.
Its path takes about 3 s without any loss: a search and a handshake with the restarted relay, a summary's round trip, and two crossings of the cell. Each loss of both copies adds 1.1 s. In two of its three misses, one guard
lost its radio link to the bridge just as the records arrived, and had to start a search of its own. Next: a relay that sends its summary with its first verified probe reply, and a bridge that pushes its newest records unasked.
