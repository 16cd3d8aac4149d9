# Forwarding to command in a crowd

All figures are simulated, on the field profile. The venues *open* and *crowd* are those of [command-gradient.md](command-gradient.md), whose rounds every row includes.

## Problem

In `panic-crush`, a voice part took 70 frames to leave a crowd of 264. Rounds with standbys brought that to 8, but the crowd was still 70% busy and speech was 0.70 to 0.88.
A log of every anypath frame showed four more causes:

1. Hundreds of candidates cannot all hear the winner.
2. In a new crowd most links are unverified for many seconds, and their parts were ignored.
3. The crowd's cost moves between rounds. A burst passed its lowest cost on to all pending parts, which then had no cheaper neighbor.
4. Real hops gain 2 to 4 units of cost, but the hold-off reached 0 at 1.8, so several receivers sent at once. With few known candidates it was under 10 ms. This also holds in the open.

## What each change gains

| Change | Without | With | Sample |
|---|---|---|---|
| Standbys do not forward | 2.5 of 3 served, 840 retries, enhancement 0.31 | 3 of 3, 630, 0.56 | Crowd, 4 seeds |
| Parts and acknowledgements of unverified neighbors count | 2.5 served, speech 0.968, 1,260 retries | 3, 0.993, 630 | Crowd, 4 seeds |
| Each part has its own cost, and a new generation after a rise | 2.75 served, speech 0.948 | 3, 0.996 | Crowd, 4 seeds |
| A node's penalty is not advertised | Speech 0.989, 715 retries | 0.993, 630 | Crowd, 4 seeds; within noise |
| A hold-off that ends at 3 units, and is longer with few candidates | 13.1 frames for each video datagram | 10.1 | Crowd, 2 seeds |
| The same | 9.65 | 8.72 | Open |
| Voice's hold-off grows from 20 to about 40 ms under load | 18.5 frames for each voice part, age 93 ms | 12.5, 120 ms | Open, at a fixed 36 ms |
| A node that is no closer acknowledges for the forwarder that it has heard | | Not resolved alone | |
| A keyframe request without effect is flooded | Freeze 6 and 14 s | 1.7 to 3.0 s | `muster-keyframe`; 2 and 4 seeds |

A part from an unverified neighbor is safe to forward, because the source's clock has already bounded its age. A replayed acknowledgement is still true.

A voice part now takes about 4 frames among the nodes that hear the crowd, of which 0.4 are retries, and under 0.1 are rescues.

## What failed

[crowd-forwarding-experiments.patch](crowd-forwarding-experiments.patch) applies to 4f563c45. It has the first five rows, behind `-Dx.NAME` properties.

| Idea | Result |
|---|---|
| The sender lists 12 candidates, and each waits by its rank, as in ExOR (`list`) | 10.4 to 10.7 frames against 9.65. Ties were not the main cause of duplicates in video: the time to hear the winner was. |
| A cancelled candidate relays the acknowledgement at once (`relay`) | No fewer frames, and a quarter more airtime for acknowledgements |
| A minimum progress (`minp`); longer links (`odds`); current link costs (`cur`) | Within noise |
| A longer contention window after a burst (`cont`) | 9.67 frames against 9.65 |
| After a rise, clear the tables and raise the pending parts' costs (`rise`) | It loses parts: neighbors repeat the holder's own earlier claim, which then releases the part. The more often it applied, the worse: 1.75 served against 2.75. Generations do the same without loss. |
| A new generation at a penalized cost, in place of rescues | Speech 0.984 against 0.990, and more frames. Rescues stay. |
| Anypath for every feed, so that custody could leave the radio | 9.1 frames against 8.7, and no clear change in the join. Uplinks and resent chunks need custody anyway. |
| Any custodian in a crowd changes to anypath, and a crowd floods its first keyframe request | Measured together: `muster-keyframe` froze for 3.0 s against 2.2 s (4 seeds), while the enhancement share rose from 0.16 to 0.26. [crowd-forwarding-custody.patch](crowd-forwarding-custody.patch) applies to the commit that added rounds. |
| Sending a repeated keyframe request by route and by flood | The camera was asked twice. The two ways alternate instead. |

## What is left

- Five feeds and four talkers do not fit through the crowd's exit in `panic-crush`: it is 77 to 91% busy. Three do. That is for admission to decide.
- In `muster-keyframe`, the requests now arrive. The feed's tree still loses chunks while the crowd moves, and each loss takes about 2 s to repair with a keyframe.
- Link-state routes still lag behind a crowd. Routed packets rely on their floods there.
- A video datagram takes about 8.7 frames on paths of about 7 hops.
