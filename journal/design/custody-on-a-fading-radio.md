# Custody transfer on a fading radio

All figures are simulated. The terms are those of [command-path.md](command-path.md). Most runs use cut-down venues and one to three seeds, so differences under a
tenth are noise. Other parts of the media path changed between the tables; the rows of one table differ only as stated.

"East" is the 450 devices of Pemberton within 30 m of the line from the east car park to command, with a talker and five camera starts at its far end.
"Harsh" is the radio of `match-night-harsh.yaml`. Ages are means at the screens, from capture to playout.

## Too few candidates

A log of every offer showed two things. On the harsh radio, candidates had to hear each other over a clean link, which left 1.5 to 1.9 of them, and a custodian
retried the same one up to seven times. On both radios, a lost claim made the custodian offer the chunk to others, which started a second copy.

Now lossy links between candidates fill the list. A repeated offer is open: a neighbor that heard the claim repeats it, and one that has the chunk and is closer
may take it after the last slot. Command's radios always may.

| East, seed 1 | Voice age, harsh | Field | Ideal |
|---|---|---|---|
| Before | 95 ms | 103 ms | 56 ms |
| Open retries, and lossy links between candidates | 80 | 103 | 55 |
| ... four or five candidates, slots of 0.6 ms, a timeout of 1 ms | 57 | 91 | 51 |
| **Kept:** four candidates, slots of 0.9 ms, a timeout of 3 ms (a later build) | 82 | 108 | |

The third row was committed first, and was wrong. With 33 talkers (`emergency-call.yaml`, five seeds) it had 47,000 timeouts against 31,000, and a voice share of 0.865
against 0.932, with two seeds under the limit. A longer wait after a refusal did not help (0.869).

## Slots that include the hosts' latency

On the field profile a base chunk took 14 ms for each hop, of which the burst was 2.3 ms. A slot was 5.3 ms, so that a candidate could hear the claim before its own.
Every repair waited for three slots, and every retry for 27 ms.

Now claims follow each other after 0.55 ms, and may cross. The cost in a claim encodes its slot, so the earlier candidate wins. Only a later candidate's burst waits,
once, for two host latencies. A candidate that asks for symbols of a chunk that is already claimed gets the claim instead.

| East, field, seed 1 | Video age | Screen join | Time on air |
|---|---|---|---|
| Slots of 5.3 ms | 305 ms | 243 ms | 22 s |
| Crossing claims, slots of 0.9 ms | 225 | 221 | 23 |
| **Slots of 0.5 ms** (with a timeout of 2 ms; 3 ms was kept) | 195 | 212 | 24 |

The price is twice the claims of the start, and 5 to 9% more airtime. Waiting one latency and not two cut the age by another tenth, for 22% more pushed symbols.

## The flood's reverse path

After a break, chunks followed the links over which command's latest backbone flood had come ([dead-ends.md](dead-ends.md)). On a fading radio the first copy
arrives over a lucky 40 m link. Costs read 5,552 where the beacons said 400, each hop had one poor candidate, and chunks circled for 400 ms.

The recovery flood is now its own protocol. Each node delays its copy in proportion to the link's cost, as in Ye's minimum-cost forwarding, and stays silent among
enough peers.

| `festival.yaml`, field, one feed, the footbridge's crash | Freeze p99 |
|---|---|
| Backbone flood, with the changes above (2 seeds) | 836 ms |
| Cost flood with the least cost, silent after 4 peers, started 100 ms after a stall (2 seeds) | 1,040 |
| **The mean of the best four costs, 6 peers, 60 ms; chunks deep in a dead end wait** (3 seeds) | 736 |

The first version repeated the mistake that the beacons' gradient had already corrected: a minimum follows lucky links. The gain over the backbone flood is small here.
On a ring that is cut in one place, the freeze went from 624 to 584 ms, the base share from 0.94 to 1.00, and enhancement from 0.42 to 0.78 (3 seeds).
**The whole scenario still misses its limit of 1 s:** on seed 1, the freeze p99 was 1,173 ms before this work and 1,699 ms after it, with other changes in between.
Command asked only for the chunk after its newest, so a gap behind later chunks waited for a keyframe. It now asks for the gap. Over seeds 1 to 4 of a later build,
that took the mean from 1,066 to 823 ms, and the one failing seed from 1,989 to 1,044 ms.
Only video starts a flood, so a talker without a feed beside it still waits for the beacons.

When three of command's four radios crash under two feeds and a talker (East, 2 seeds), the freeze p99 is 170 ms on the ideal profile and 197 ms on the field profile. Nothing was changed for it.

## Chains

In a tunnel of 40 hops of 20 m, each unanswered retry raised the only candidate's cost, until the chunk went backwards and the costs behind it counted up. Now a repair
request counts as an answer, a node with two neighbors gives no penalty, and a custody message can lower a cost again.

With body shadowing, the base share went from 0.77 to 0.83 (3 seeds). Most of what is left there waits 0.3 to 1.1 s at one link, which has no alternative; some is refused for lack of airtime.
Without shadowing the final build delivers 1.00, against 0.69 for 0.3.0. That includes other changes of this version.

## The first keyframe

Mean screen join over ten camera starts on East, with an alert and 120 nearby viewers (2 seeds):

| Variant | Field | Ideal |
|---|---|---|
| Chunks of 5 symbols, one parity symbol | 214 ms | 148 ms |
| **3 symbols** | 211 | 139 |
| 2 symbols; without parity | 208; 220 | 140; 133 |
| 1 symbol without parity, which is cut-through | 232 | 141 |
| 3 symbols, with no deferral to other bursts | 215 | 142 |
| ... with half the pacing | 211 | 140 |
| ... with five candidates; and longer links | 218; 221 | 146; 143 |
| ... with two parity symbols and longer links | 212 | 140 |
| ... with the first candidate not waiting for the host's latency (kept) | 213 | 137 |

The guess was that pipelining would save a quarter. It did not: a frame waits for its slowest chunk, and more chunks collide and time out more often. The ideal profile's goal of 100 ms
is missed, and would need fewer than 22 hops. Symbols pooled among command's radios were not tried; they could shorten only the last hop.

Giving the first slot to a forwarder of the stream's tree saved 7% of the tree's symbols in one stand (4 seeds), and nothing on East.

## Uplinks

The pacer had a video rate for each peer, beside the uplink's capacity estimate, which only covered chunks in custody. Now the estimate grants all media in both directions.

- Its queue target of 12 ms took a weak cell's jitter for a queue: enhancement between two islands fell from 0.78 to 0.18. A target of 0.4 round trips gives 0.72 (0.3.0: 0.78). On a good cell it is 0.92 (0.3.0: 0.95).
- A property test found that the update interval, two round trips, included the queue. On a cell with twice its load, the interval grew faster than time passed, and the median queue was 2.2 s.
- Sending voice twice on a fast cell raised its share on a cell with 2% loss from 0.947 to 0.99.
- Between islands that have only a choked cell, video is live under 1% of the time, as in 0.3.0.

Media on all of a relay's choked paths now yields to an alert on any of them. In `chaos-903101.yaml`, the slowest alert on seed 6 went from 5,191 to 3,788 ms. **That does not fix the scenario:**
3 of 16 seeds still miss the 5 s. Holding link state too, for up to 3 s, gave 3 of 16, and so did also holding video's requests. See [choked-islands.md](choked-islands.md).

## What is left

On the first 16 s of `match-night-harsh.yaml` (seed 1), the worst talker went from 0.85 to 0.99, with the short voice timeouts that were later withdrawn. The whole scenario
still fails on that seed: the voice share is 0.933, and the worst talker, who starts as 48 guards crash, gets 0.64. Command's all-call was refused twice for lack of airtime. Neither was traced.
