# Fan-out to guards

All figures are simulated. "East" is `fight.yaml` cut down to the 891 devices between the fight and command, 10 s long, so that a run took
25 s. Symbol counts are for the whole run, and include the path to command.

## Problem

150 viewers lie within three hops of the camera. A throwaway prototype, which is not in this repository, showed that a plain tree delivers 4% of base frames, and
that overhearing, coded hop-by-hop repair, a gate on repair requests and an alternate neighbor are all needed. Its trees came from true link
qualities, and nobody moved. This design had to build them from what a device hears.

## Design

- **The unit is a chunk of at most five symbols**, stored and forwarded whole. A 10-symbol keyframe over 23 hops takes 23 x 6.4 = 147 ms as
  one unit. As two chunks, three hops apart, it takes (23 + 3) x 3.4 = 88 ms. Per-packet forwarding was not built: the prototype found no gain,
  because the packets collide with each other two hops on. These are calculations; the chunk size was not swept.
- **Data is the routing message.** Each symbol has the sender's cost and holdings, so a band of overhearers around the tree can take over
  at once. The chunk number serves as Babel's sequence number: a neighbor with newer data cannot be a descendant.
- **Children renew only if they have no other forwarder.** Ranking forwarders and joining the best one would keep every forwarder that is
  somebody's best. Inverting the rule gives an irredundant cover with no election.

The first version met the join and live-share limits of `fight.yaml` on its first run (join p99 147 ms), but not the enhancement limit
(0.43), and it collapsed under jamming: see [shedding.md](shedding.md).

## What was tried

East, full rate, mean of seeds 1 and 2:

| Change | Forwarded | Repaired | Median age, ms | Verdict |
|---|---|---|---|---|
| Reference | 50k | 2,720 | 19 | |
| Renewal penalty 48, not 24 | 48k | 2,868 | 19 | no gain |
| Renewal penalty 80, poorer links allowed | 49k | 3,166 | 19 | no gain |
| No stagger between siblings (reference: 3 bursts) | 51k | 2,637 | 13 | no loss; kept at 2 bursts for jammed channels, untested there |
| Stagger of 6 bursts | 50k | 3,512 | 27 | worse |
| No pacing after a burst | 51k | 2,538 | 18 | no effect on a tree; kept for keyframes on long paths |

The tree has about 25 forwarders, where an ideal cover of the area needs about 15. The guess that leaves kept the surplus alive was wrong:
raising their tolerance removed almost none. Most are links in chains, which need good links.

**Shadows recruited forwarders.** In `overload.yaml` every one of six feeds had a forwarder, though only one needed it. Thirty
viewer-source pairs see three 200 ms shadows a second, and each recruited a neighbor for a lease of 1.6 to 3.2 s. A first lease of 0.55 s,
growing with each renewal, raised the enhancement share from 0.197 to 0.231 (3 seeds), but the ceilings rose in the same step, and they
alone gave 0.223. Its own gain is therefore within noise. Scoring a leaf's link by the logarithm of its cost gave 0.180, 0.197 and 0.205
at 16, 8 and 4 points for each doubling.

**A chain drained one lease at a time.** A test showed four forwarders still sending 5.5 s after their only viewer left. A node that no
longer needs a stream now tells its parent, which cuts the lease to 420 ms unless another child renews.

**Restarted viewers set the headline.** In `match-night.yaml`, join p99 was 334 to 424 ms although command had its first keyframe within
170 ms. The slow joins were viewers that restarted mid-stream: without an announcement they assumed that the stream was new, and waited
250 ms for its first keyframe. Asking at once when adverts show none gave 163 and 166 ms (seeds 1, 2), and 379-451 to 142-145 ms in `gate.yaml`.

**A crush of cameras.** 300 cameras that start together flooded 300 announcements and sent speculative keyframes; watched feeds took 14 s to
join. A camera now announces to its neighbors first, listens for 7 ms, and stays quiet if two others start with it. That halved the join
time and raised the voice share from 0.69-0.75 to 0.88-0.91. The rest of that collapse was alert repair. The wait adds 3 ms to every join.

## The code

| Erasure code: encode 4 symbols and decode 4,900 bytes (wall-clock, loaded host, one run) | C2 | C1 |
|---|---|---|
| A 256-byte product table for each factor | 146 us | 72 us |
| Eight elements in a long, Horner's rule over the factor's bits | 11 us | 56 us |

The table's C2 figure is probably inflated by the host's load. The table loop was 11% of simulator time. Overhearers decode lazily.

## Next

A forwarder whose children hear two others could send a fraction of each chunk, as in MORE. About half of the forwarders have only leaves,
so it might save a fifth of the tree's airtime.
