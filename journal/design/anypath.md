# Anypath forwarding to command

## Problem

On the random nights, 0.4.0 served 4.6 of 14 feeds, and perfect admission would have served about 5. The airtime report showed why: a feed's path to command
cost three to five times an ideal forwarder's. Custody transfer moves a whole chunk to one claimant. On a fading link few receivers at a useful distance get all
five datagrams, so each hop pays for parity, claims and repairs.

All figures are simulated, on the field profile. *Path cost* is the frames sent towards command for each base datagram that a camera produced.
Rows of one table share a build and differ in one setting. The small samples (15 to 25 nights) resolve about 0.5 served feeds and 4 points of failed viewers.

## Design

A datagram has no named next hop. Each closer receiver waits, less for more progress, and forwards it unless it learns that a still closer device has it.
Acknowledgements ride on later datagrams of any stream. Only command sends frames without data.

## What each part gains

| Change | Without | With | Sample |
|---|---|---|---|
| Anypath for video, beside 0.4.0's lease tree and admission | 2.13 served | 2.60 to 3.07 | Nights limited to 8 feeds |
| Anypath with three feeds, instead of custody | Path and tree 26.9 frames, enhancement 0.27, 3.6% of screens fail | 27.7 frames, 0.43, 0% | 28 and 29 usual nights |
| Anypath for voice on a congested path | Worst talker 0.69 | 0.94 | 15 and 16 loaded nights |
| Requests for keyframes merged on the way to the source | Routed signaling is 22% of the frames at the bottleneck | About 2% of its airtime | Night 2; 30 overload nights |
| A window of 8 unacknowledged datagrams | Retry storm with 120 kB keyframes | None | `large-keyframe-joins` |
| A penalty for a device that acknowledges and never forwards | It absorbs the feed | The feed goes around it | Fault tests |

**Anypath alone gains less than one feed.** The prototype study had warned of that: the trees are the other half of the airtime ([credit-tree.md](credit-tree.md)).

## What failed

| Idea | Result |
|---|---|
| Accept less progress for each hop (0.4 of a nominal hop) | 2.0 served instead of 3.7: more hops, and more candidates that cannot hear each other |
| Reward longer hops (2.5 and 3.2 nominal hops instead of the default) | 3.5 and 3.3 instead of 3.7 |
| Learn the longest useful hop from the neighbors | No gain, and a collapse on the ideal radio. Removed. |
| Hold-offs of 60 or 130 ms | Within noise |
| Clear-to-send frames before a burst | 6.7 served with and without. Removed. |
| Fall back to custody for a while after a resend | No gain. Removed. |
| Enhancement to command at the level that the tree uses | It loads every hop of the path. It now has its own, lower threshold. |

## Custody transfer stays

Custody is faster, because nothing waits for a hold-off, and it is better on the ideal radio, where a chunk rarely arrives in part. It is therefore the default
below three watched feeds in the venue, on uplinks, and for resent chunks. `CommandPolicy` chooses for each chunk, so no operator has to.

## The roofline, and the miss

The goal is 11 of 14 feeds, and the minimum 7. [nights.md](../../docs/reference/nights.md#results) has the result.

On overload nights a feed costs 7.5 path frames and 7.9 tree frames for each datagram, averaged over all offered feeds. At the bottleneck, trees take 49% of the mesh's
airtime and the path 33%; beside command, 29% and 46%. Guards are live for 0.88 of the time and screens for 0.60, so the path is what runs out. The prototype's 8.7 of 10 had an
oracle for admission, planned trees, no joins and no requested keyframes. Here a load above about 0.6 collapses, and admission must stop at 0.35 to leave room for keyframes
and faults ([reservation.md](reservation.md)). Reaching 11 needs about half the frames again, which no timer gave. Untried: a higher radio rate on short hops, and paths that avoid the incidents' trees.

## A resent chunk that stayed at the radio screens

One anypath part marked its whole chunk as shared on the LAN. When another part was lost, the resent chunk therefore reached only the screens with a radio. The screen that asks for all was one of them,
so the others waited for a keyframe. With the mark cleared by any other symbol of an incomplete chunk, and the [tree's fixes](credit-tree.md#distant-joins), `match-night` has a freeze p99 of 386, 773 and 340 ms on seeds 1 to 3.
The traced run of seed 1 had 1,045 ms. Seed 1 of `match-night-field` still misses, with 1,044 ms.
