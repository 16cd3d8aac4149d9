# Evacuation nights

All figures are simulated, on the field profile. *Cuts* are crisis nights 1, 4, 7, 10 and 13 without the guards that carry none of their video. Each cut ran once for each build.
A crowd near saturation is bistable, so one night's failed viewers vary by a hundred between similar builds. Airtime and frame counts are steadier, and decided most steps.

## Problem

On 11 tuning nights, b894baaf failed 28% of the viewers and kept 42% of the tiles visible. The guesses were stale link tables, unverified neighbors, and too many forwarders in the crowd.
Every frame, request and routed hop of the cuts was traced. This is night 13, within 40 m of the crowd, at 18 to 20 s, with two feeds and the all-call and before any press:

| Purpose | Airtime, ms a second |
|---|--:|
| Trees, and their repairs | 484 |
| Custody transfer, with its claims | 264 |
| Probes, with their acknowledgements and floods | 170 |
| Voice | 81 |
| Echoes, link state and adverts | 104 |

The crowd was 56% busy with that alone. **The movement itself is cheap.** The final positions without movement or probes, with 60% of the crowd, served 2.8 of 3 feeds beside two talkers at 50% busy.
95% of a crowd's listed links were verified at any time, so the first two guesses were wrong. The causes were these:

1. **Routed packets wandered.** Link state lags, so only 47% of all packets arrived, after 17 transmissions each, and nearly all of the probes' airtime was spent inside the crowd.
2. **Retries multiplied them.** In a busy crowd it is often the acknowledgement that is late. Each retry started a copy at a node with a fresh budget, so one limit report took 20 hops and 1 to 2 s to cross 10 m.
   Late reports then stopped feeds that had no need to stop.
3. **A crowd nine hops from a source counted as a long branch.** All of its viewers were urgent, and asked 9 ms after each symbol for chunks that no neighbor had yet.
4. **Each starved viewer grew its own branch.** All had deferred to one request, and reached their limit together. Each hop became a relay with full credit, which sent without a stagger.
5. **A lossy hop used up a part's lifetime.** The ground around a crowd has lost 70% of its guards. Retries there were 100 to 150 ms apart, at a delivery of about a quarter.
6. **Without signal strengths, no crowd was recognized.** 178 neighbors counted as 68, because new links start as weak. Every rule for crowds was off (night 103).

Frames matter more than their airtime. A crowd sent about 5,000 small frames a second beside 2,000 of video, and each can destroy a frame of video at a hidden receiver.

## What each change gains

| Change | Without | With | Sample |
|---|---|---|---|
| Only a branch's relays are urgent (3) | Repairs and requests 215 ms a second in the venue, busiest radio 50% | 176 ms, 48% | Static cuts, 6 runs |
| That, and packets for screens follow the gradient (1) | 57% busy at 18 to 22 s; probes 83 ms a second in night 13's crowd | 45%; 22 ms, and 94% arrive | 5 cuts |
| The same | 6.8 of 14 served, 6.7% broken | 7.4 (+0.2 to +1.0), 3.4% | 32 ordinary nights |
| In a busy crowd, a signal is flooded at its first failure, and other packets get one retry (2) | Limit reports: p50 332 ms, 15 hops. 388 failed guards | 100 ms, 4.3 hops. 200 | 5 cuts; the first also had the repeated voice chunks |
| One branch stands for a crowd, and its hops yield to each other (4) | 200 failed guards | 276 | 5 cuts; **not resolved alone** |
| The first feeds retry three times without a backoff, outside a crowd (5) | Age at command before the presses, p90: 434, 631, 303 and 511 ms | 317, 594, 277 and 436 ms | 4 cuts; a new hold-off came at the same time |
| Audible devices count towards a crowd (6) | 209 failed guards, speech 0.66 | 118, 0.94 | A cut of night 103 |
| Voice leaves a crowd by anypath | Custody circled with 4,900 frames a second on night 103 | Not measured alone | |

On open ground without signal strengths, the crowd count averages 58 where there are 43 contenders, and stayed under 85. Alerts keep the old count.

The paired nights below keep b894baaf's admission and keyframes. The middle build also had the batching of the next section. The changes for cause 6 and for voice have no paired nights of their own.

| Paired nights | b894baaf | Causes 1 to 4 | Causes 1 to 5 | 95% interval of the whole change |
|---|--:|--:|--:|---|
| Evacuation (11): failed viewers, % | 27.7 | 16.3 | 14.3 | -26.5 to -2.5 |
| Visible, % | 42 | 56 | 56 | +3 to +27 |
| Served, % | 29 | 50 | 52 | +6 to +41 |
| Emergency speech | 0.907 | 0.924 | 0.927 | -0.02 to +0.06 |
| Ordinary (32): failed viewers, % | 0.74 | 0.57 | 0.63 | -0.49 to +0.15 |
| Served of 14 | 6.8 | 7.1 | 7.0 | -0.2 to +0.5 |
| Worst talker | 0.9988 | **0.9973** | **0.9957** | -0.0065 to -0.0006 |

The worst talker's loss comes from four or five nights, and was not traced. The prompt retries are the first suspect, and their own gain is within noise.

## What failed

[evacuation-experiments.patch](evacuation-experiments.patch) applies to fdda4aa8, and has the first three rows.

| Idea | Result |
|---|---|
| Bulk packets wait up to 150 ms on a busy channel, to share a datagram | About 150 fewer frames a second before the presses, and none fewer at the peak: a crowd's packets take too many different next hops. It also delays every ping. |
| After a repair, a voice forwarder adds the previous chunk to each datagram | Repair requests fell from 279 to 109 a second in calm periods, but not at the peak. The tree's airtime rose by a third. |
| A crowd's listeners spread their voice repair requests after overhearing one | 2,144 against 2,571 requests a second at the peak, summed over four cuts, and more in the next 2 s |
| Anypath for every feed, with no floods of probes | Custody does circle while a crowd moves, but command missed 22 to 24% of the chunks on nights 4 and 13, against 0 to 18%. Cause 5 was not yet known. |
| Prompt retries for every feed, also in a crowd | The crowd's peak rose from 56-70% to 62-76% busy, though with a wider admission too |
| Answering the requests of unverified neighbors | Dropped without a measurement of its own, since so few are unverified |

## What is left

At 8cac266b, on seeds 1 to 5, `muster-anypath` passes on all, and `muster-keyframe` and `panic-crush` on two each. In `muster-keyframe`, the longest freeze is 2.1 to 3.6 s; those misses were not traced.

- **A crowd carries three feeds and three talkers.** The first fight's viewers fail in the 2 to 3 s in which a fourth or fifth feed runs. Halving the allowance from the second feed on took the cuts from 604 to 318 failed guards, and from 6 to 25 of 30 visible tiles, together with a new hold-off.
- **The gradient is noisy under load.** A sixth of the nodes' rounds raise their cost, by up to 10 transmissions at the far end, because adverts are lost at a thin cut. Parts then start new generations, or take a side corridor.
  A node could wait for a missing advert when the adverts that it has heard show no rise. That would delay the repair of a real break, and was not tried.
- **Speech is limited by the floor.** Its chunks arrive at 0.93 to 1.00, but an all-call preempts the presses that overlap it, which costs up to 0.09.
- **Packets from command to a crowd** still follow link state until their first failure.
- A chunk that the tree has delivered nearer to command is still forwarded part by part.

## A weak link into the crowd

`muster-keyframe` still failed on three of seeds 41 to 44, and a trace of seed 43 showed why. The guards who stayed behind form a thin chain, which ends 30 m from the crowd.
About a third of the chunks reached the chain's last hop and no viewer. The crowd's 264 devices each held a symbol or two of them, and could not answer each other. The last hop ignored their requests, because it heard them over a poor link. The chain also kept sending and repairing enhancement.

A chunk that is still requested after 250 ms, on a channel that is not overloaded, now counts as stalled. Seeds 41 to 43, once each:

| Change for a stalled chunk | Feeds served of 2 | Live share | Freeze p90, ms | Airtime, s |
|---|--:|--:|--:|--:|
| None | 1.0 | | | |
| Holders of a part share their symbols | 1.3 | 0.953 | 3,010 | 45.5 |
| Holders answer over any link | 2.0 | 0.973 | 2,024 | 47.2 |
| Both, and forwarders withhold enhancement for 1 s | 2.0 | 0.980 | 1,882 | 43.8 |

The first two rules stay. The third was removed again, because ordinary nights [paid for it](overlapping-code.md#on-whole-nights).

## At full size

`pemberton-evacuation`, `pemberton-20-presses` and `pemberton-150-presses` ran on seed 7 at fb53f2fd. All held every promise, and each missed a limit.

| Scenario | Result | Cause |
|---|---|---|
| Evacuation | All-call 0.9998 in its worst second; 97.9% of the confirmations within 3 s; 1 of 3 feeds served | Confirmations take 31% of the busiest radio's airtime. One batch in six times out, and the radio repeats each unicast 2.6 times on average. |
| 20 presses | 9 of 12 served, all visible, speech 0.9997 | Admission refuses the rest while command's radios are 35% busy. |
| 150 presses | 1 of 18 served, 14 visible; the first feed freezes for 2.8 s; one played channel is not heard | Voice's trees take 41% of the busiest radio's airtime. Each guard selects its own three nearby channels, so 84 talkers have a tree, and 35 of those have under 15 listeners. Nothing admits emergency speech. |

At 04a9d165, `pemberton-20-presses` and `pemberton-takeover` pass on seed 8. `ten-minutes` holds every promise, but serves 45% of its feeds against a limit of 83%, which was not traced.
On seeds 51 to 55, the small crisis scenarios pass, except `panic-wall`, which serves 8 or 9 feeds where it needs 10. That build still withheld enhancement beside a stalled chunk.
