# A photo for every guard

All figures are simulated on the field profile, with a photo of 40,000 bytes, one run each. [photo-multicast.md](../../docs/internals/photo-multicast.md) has the rules.

## Problem

Command could not show the guards a missing child. A report's photo is fetched by each guard who taps it, as a routed download in the lowest class,
and nobody learns who saw it. The limit was 99% of 2,400 guards in 5 s beside the main job, with a goal of 2 s.

## The limit

The photo is 29 symbols, or 16 ms of airtime. An order's flood reaches the far car park in about 0.1 s. If symbols followed it without a pause, at 60% of the channel,
60% delivery and one hop in three sending, the photo would need about 0.25 s. A design that forwards only whole photos pays about 45 ms for each hop instead, and the venue is roughly
20 hops from command: 0.9 s. Both are estimates.

## Options

Only the last was built. The others were rejected on the figures named, not measured.

| Option | Why not |
|---|---|
| Put the bytes in the alert log | 60 records that every device keeps for days, in the alerts' class. The log cannot erase one. |
| Flood each symbol | A flood takes about 550 transmissions ([relay-set-and-flooding.md](relay-set-and-flooding.md)), so 29 take 16,000, and need repair and a way to catch up besides. Forwarders would pass on bytes that they cannot verify. |
| A video stream's tree | It needs 2,400 subscribers, expires its chunks after 1.5 s, and serves nobody who returns later. |
| Pipeline blocks, each with its own hash | It approaches the 0.25 s, but needs a hash list and state for each block. It is the next step if 2 s is not enough. |
| **Offer, request, coded burst, from hop to hop** | As in Deluge with a rateless code (from memory). One mechanism is the multicast, the repair, the late join and the uplink. Each hop verifies the hash. |

No new state is replicated. A node keeps exactly the photos that its open orders name, so the erasure inherits the log's catch-up, also after a crash or a partition.
A request for an offer rides on beacons that are sent anyway, and only while a photo is missing. Without a photo, the histories of `sector-field` and of ordinary night 6 are
byte-identical to those of b894baaf. So is crisis night 0 for the 23 of its 36 s that the older build was run.

**Rank.** The uploads' gate drops everything above a base load of 0.37, which would withhold a missing child's photo for a whole crisis. The photo therefore uses the `BULK` queue with its own pacer,
which keeps a floor of 3% and waits for every pause. Its frames are metered as enhancement. As plain load they could make the controller stop a feed.

## Results

| Scenario | Offers by | p50 | p99 | Last | Symbols sent | Feeds served, without and with the photo |
|---|---|--:|--:|--:|--:|---|
| `match-night-photo` without confirmations, seed 1 | The backbone | 1.04 s | 1.82 s | 2.06 s | 15,333 | not run, 3 of 3 |
| `match-night-photo`, seed 2 | The backbone | 1.03 s | 2.13 s | 3.67 s | 16,082 | not run, 3 of 3 |
| The same | **Every holder** | 0.83 s | 1.54 s | 1.72 s | 17,192 | not run, 3 of 3 |
| `match-night-photo`, seed 3, not tuned on | **Every holder** | 0.87 s | 1.65 s | 1.79 s | 17,762 | not run, 3 of 3 |
| `panic-wall`, photo at 9 s of 19 | The backbone | 0.97 s | 2.04 s | 2.06 s | 1,810 | 9, 9 |
| The same | **Every holder** | 0.72 s | 1.52 s | 1.90 s | 1,991 | 9, 9 |
| `panic-crush`, photo at 20 s of 30 | The backbone | 1.92 s | 5.02 s | 9.95 s | 2,356 | 1, 1 |
| The same | **Every holder** | 1.86 s | 2.75 s | 3.14 s | 2,554 | 1, 1 |

The first version let only backbone members offer, to save airtime. That was a wrong economy: the holder nearest to the front is usually not a member. Offers from all cost 7 to 10% more symbols, and delete a rule.
In `panic-wall`, the longest freeze rose from 534 to 682 ms with the photo. `panic-crush` varies too much to show a cost: its emergency speech was 0.78 without the photo, and 0.87 and 0.90 with it.

Each rule's own gain against the first version, on `sector-field` (244 devices, one feed, three photos in each run, seeds 1 and 2):

| Variant | p50, ms | p99, ms | Requests | Symbols |
|---|--:|--:|--:|--:|
| Only backbone members offer (the first version) | 343, 349 | 767, 824 | 479, 512 | 4,225, 4,774 |
| Without shortening a burst that another holder overlaps | 402, 378 | 780, 792 | 485, 497 | 5,030, 5,153 |
| Without the delay before a request over a poor link | 418, 395 | 843, 893 | 768, 819 | 5,327, 5,565 |
| 30% of the channel, not 60% | 538, 498 | 976, 1,030 | 412, 428 | 4,075, 4,203 |
| **Every holder offers,** unless it is outside the backbone and hears another offer | 317, 321 | 656, 734 | 616, 684 | 5,067, 5,205 |

The feed's freeze p99 was 250 to 370 ms in every variant, with no trend.

## Where the time goes

In the first version on seed 1, half of the guards had the photo after 1.04 s, 90% after 1.55 s, and the last after 2.06 s. The front moves at about 200 m/s, and the last are the farthest: the east car park, behind its tunnel.
The mean radio was under 10% busy over the run. A hop's time was not split into sending and waiting.

**A wrong guess:** that one burst for each neighborhood would cost far less than flooding. It costs about the same, 15,000 to 17,000 symbols, although that includes every repair. The likely cause is that holders at the front are hidden from each other.

## The pages and the API

- **"Seen" must be true.** The order's text cannot wait for the photo, and an alarm that cannot be silenced is unacceptable. A tap before the photo arrives therefore sends no confirmation, and the order sounds again with the photo.
- **"Seen here" is a plain alert** whose subject is the order. It gets durability, a position, acknowledgement, dispatch and the export without a new kind of record.
- **The node checks a JPEG's segments, and decodes nothing.** ImageIO would load AWT into a node with a budget of 128 MB, on the event loop, and Android lacks it. Damage inside the coded data that forms no marker passes, and shows as artifacts.
- **A small phone cut the photo in half** while a form was open below it, which the first screenshots lacked. A large photo now has a least height, and takes the room of the sign-in form.
- **The page scales, the node does not.** A request has at most 64 KiB, so a program must scale a phone's photo itself.

## What remains

- An order to one guard still sends its photo to every device.
- Chaos and the random nights send no photo.
