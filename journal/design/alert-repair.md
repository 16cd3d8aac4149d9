# Repairing what the flood missed

All times are simulated unless stated. Routing and media changed between the sections, so compare figures only within a table.

## Recent heads in the digest, and restarting the flood

One hash mismatches all the time in a storm, and a bucketed summary costs two round trips. So the digest also names up to 12 recent heads. If adding
the missing ones to the local hash gives the neighbor's hash, no summary is needed. Members of the relay set rebroadcast what they repair.
Each mechanism removed by itself, on `backlog.yaml` (200 alerts a second), seeds 1 / 2:

| Variant | Reach p50, ms | Reach p99, ms | Saved p99, ms | Busy share | Summaries |
|---|---|---|---|---|---|
| First version | 64 / 65 | 246 / 221 | 122 / 120 | 0.133 / 0.146 | 1 / 2 |
| No recent heads | 68 / 71 | 380 / 338 | 125 / 129 | 0.125 / 0.140 | 5,793 / 5,975 |
| No rebroadcast | 67 / 71 | 385 / 392 | 120 / 129 | 0.139 / 0.149 | 6 / 7 |
| Wait 30 ms for the flood, not 12 | 67 / 70 | 255 / 255 | 121 / 133 | 0.124 / 0.134 | 2 / 1 |
| No bundling at the sender, instead of 100 ms | 22 / 21 | 218 / 234 | 62 / 63 | 0.142 / 0.148 | 2 / 1 |

I expected bundling at the sender to save much airtime. It saved under one point, because forwarders already merge floods, and it tripled the
median. The interval is now 30 ms, and the wait 20 ms.

An inventory is limited to 2,560 heads. It first listed them in log order, so with 3,000 senders every bucket stayed different and the last 428 records
never arrived. No scenario has that many senders; a test with a whole night's log found it. Heads now go in bucket order, so each round completes buckets.

## Delivery receipts

The first query to command was plain unicast up the gradient, with the reply retracing its path. In `fight.yaml` one alert took five queries. The
likely cause is that each link is shadowed 2% of the time, for longer than the radio retries, and there are about 50 hops there and back. Queries and order
confirmations now use the router, which acknowledges each hop. That also removed my own aggregation of confirmations: 2,400 of them in 10 s raise the
mean busy share from 0.019 to about 0.042 without it.

## Choked cells

Most early misses of the 5 s deadline in random fault scenarios were on an island behind a choked cell. Traces showed a second for each round
trip, and several rounds: fetch the named heads, summary, inventory, fetch.

- Sending the end of the log unasked fixed the traced seed, but 7 of 200 others still failed. It chose the wrong records when the peer had some of the last ones.
- Naming 32 heads on uplinks, skipping what the peer names, and repeating a small fetch after 350 ms instead of 900 left 3 of 9 known seeds failing.
- In one of those, video filled the cell's 3 s buffer: it passed without its `watch` events. That was fixed in the uplink's pacer.

### Second round

Two of chaos seeds 2,001 to 4,000 still missed the deadline here. Traces of eight slow seeds showed four causes:

- The pushed suffix was sized by the difference of two totals. When both sides had new records, it was too short or wrong, and the pull needed three more round trips.
- Large datagrams were not repeated. A push of eight loses one more often than not, and each loss cost over a second.
- A relay passed repaired records on to another island only once they were 1 to 2 s old.
- A bridge that walked into a dead zone fell silent, and the others waited for its announcement to expire.

Misses are too rare to tune on, so I recorded each run's longest wait for an alert while connected (a wait under 1.5 s counts as 0). The set is 33 slow
scenarios with a choked cell, four other seeds each:

| Variant, cumulative | Mean longest wait, ms | Over 4 s, of 132 | Over 5 s |
|---|---|---|---|
| Before | 2,813 | 22 | 6 |
| A summary with each digest; push each bucket's surplus; repeat what the next summary lacks | 2,464 | 12 | 4 |
| Send a push of up to 10 datagrams twice | 2,313 | 10 | 2 |
| Take records until the bucket's hash matches; answer a first difference at once; a bridge announces its resignation | 2,242 | 5 | 2 |

I first took shared buckets to be rare. With 40 new senders on one side and 30 on the other, about nine of 128 are shared, and equal counts hide both records.
In both remaining misses the bridge crashed during the transfer, so the 5 s had to hold two elections.

That set had no cell near the 256 kbps at which it stops counting as connected. Seed 4269 had one of 262 kbps, shared by two islands with a feed and a talker,
and there my summaries made things worse. Reseeded:

| Variant | Mean longest wait, ms | Over 5 s |
|---|---|---|
| Before the summaries | 5,425 | 8 of 12 |
| With them | 7,036 | 9 of 12 |
| Fetch timeouts that follow the round trip (rejected) | 7,981 | 11 of 12 |
| No second copy while the round trip is over 1.1 s (rejected) | 7,860 | 8 of 9 |
| A guard sends two summaries in a round trip | 5,415 | 7 of 9 |
| Also video waits one round trip after each alert datagram | 5,204 | 5 of 9 |
| Also voice, which is too old to play through such a cell anyway | 4,394 | 4 of 9 |

The last variant leaves the larger set where it was (2,361 ms, 1 of 135 over 5 s). Its price is that a steady flow of alerts keeps video off a choked cell.

## Poor links

A lone guard on a link with 35% loss stayed unverified for 7 s, and its fetches were ignored. Alert messages are idempotent, so radio repair no
longer waits for the handshake. Uplinks still do, because a replay there could aim replies at a third party.

## A crush: repair caused the collapse

With 300 alerts in 0.2 s from one area, the flood lost about a quarter of its deliveries. Every node then fetched by unicast at once, the requests
collided, timed out and repeated, and the channel stayed full for 4 s. My rule of using the highest access class on a busy channel applied here
too, although its window of 4 slots suits few contenders. The set is 30 datagrams, about 18 ms of airtime.

Utilization alone cannot pace repair: one node that catches up on 10,000 alerts also fills half the channel, and must not slow down. What
differs is whether the neighbors disagree *with each other*. The backoff is proportional to the neighbor count, the squared share of successive
digests that differ, and the squared utilization. On a 652-device part of the venue, seed 1:

| Variant | Reach p99, ms | Max, ms | Voice | Video join p99, ms | Fetches |
|---|---|---|---|---|---|
| Before | 4,746 | 5,554 | 0.901 | 3,440 | 22,573 |
| Backoff of 10 ms a contender, broadcast replies, bulk class | 927 | 1,518 | 0.992 | 377 | 4,949 |
| The same with unicast replies | 1,528 | 2,008 | 0.987 | 431 | 7,772 |
| The same in the alert class | 953 | 2,095 | 0.993 | 387 | 5,211 |
| 4 ms a contender | 1,061 | 1,471 | 0.984 | 395 | 7,245 |
| 20 ms a contender | 880 | 1,718 | 0.990 | 407 | 3,834 |

The value is 15 ms. Catch-up in `backlog.yaml` is unaffected (1.8 s).

The bulk class was a mistake. Beside video, a node's requests starved in it, and in one trace a single record stayed missing for over 3 s next to a good
neighbor. Runs of two generated scenarios (chaos 1765 and 1238) that missed the deadline, of 8: 5 with the bulk class, 3 with the alert class, and 1 when a
retry also asks for a unicast reply and summaries back off to 300 ms instead of 800. Capping the backoff at 250 ms instead of 500 left that at 1 and
gave slightly more voice.

## Jamming

Two generated scenarios (chaos 714 and 383) combine 83 to 85% jamming with bursts of alerts, talkers and cameras. Counting messages showed about twice
as much offered as the free airtime: a third flood copies, a third voice and its signalling, a fifth my unicasts. Runs that missed the deadline:

| Variant | 714 | 383 | Voice in 714 |
|---|---|---|---|
| Start | 8 of 8 | 6 of 8 | 0.72 |
| Any one of: no higher access class, more or fewer digests, all replies urgent, no rebroadcast | 7 or 8 of 8 | 5 to 8 of 8 | 0.72 to 0.73 |
| Bundle for 300 ms, retry receipts and fetches later | 3 of 6 | 4 of 6 | 0.81 |
| Also suspend media while a neighbor lags by 700 ms | 0 of 6 | 4 of 6 | 0.79 |
| Also the crush's backoff | 1 of 5 | 0 of 5 | 0.81 |

Priority inside one node was not enough: voice kept three quarters of its frames while alerts were overdue. The suspension is limited to 5 s in 30,
so that one broken neighbor cannot silence media. These scenarios remain close to the limit. Next to try: suppress the flood's backups under jamming,
which by itself took the two from 14 of 16 to 7 of 12. [jammed-crowds.md](jammed-crowds.md) continues from there.
