# Recovery of the path to command after a break

All figures are simulated. The terms are those of [custody-on-a-fading-radio.md](custody-on-a-fading-radio.md). Other parts of the media path changed between the rows of the second table.

## Command is cut off

Eight guards, seven feeds and one screen, which is partitioned for 5 s. Only three feeds returned within 2 s. The costs counted to infinity for 2 s, and then each node
fell back to its last successor, whose claim renewed it: a loop that proved itself. The channel was 70% busy with chunks that circled, and the allocator terminated feeds.

| Variant | Feeds served | Claims | Cutoffs seen on seed 1 |
|---|---|---|---|
| Before (3 seeds) | 3 | 8,000 | Termination |
| A returning chunk clears the successor, and doubles its wait at each visit (6 seeds) | 6.8 | 4,000 | Termination |
| **... and the stream then waits for command's next tick or flood** (20 seeds) | 7 | 2,000 | None |

All seven now return within 570 ms on each seed. With the last rule, the doubling gains nothing here. It stays for loops in which ticks still arrive.

## A long detour

`festival.yaml` on the field profile, cut to the 7 s around the footbridge's crash. Traces of single chunks showed five faults:

1. A flood's cost could lead through a rarely heard device, which is never a candidate. That node was a dead end for the flood's lifetime.
2. Most nodes stay silent in a flood, so custodians had one or two candidates, over long links. Some sources missed it altogether.
3. A flood made the source resend two chunks, and the camera makes three before the next flood.
4. Enhancement and repeated floods competed with the backlog.
5. A 40 m link across the gap was briefly good, and drew a resent chunk for 0.7 s.

| Variant | Seeds | Mean freeze p99 | At 1 s or more |
|---|---|---|---|
| Only usable neighbors count | 3 | 1,091 ms | 2 |
| ... beacons carry the flood's cost, the whole backlog is resent, and floods repeat later | 4 | 947 | 1 |
| ... costs of an earlier flood cannot lower a new one's, and the detour carries no enhancement | 6 | 782 | 1 |
| **... costs on the beacons' scale, and enhancement returns after 1.2 s** | 12 | 829 | 1 |

The source recognizes a break by the ratio of the flood's cost to the beacons'. We forced floods to measure it on the field profile:

| Least link cost; charge for a missing alternative | Without a break | With the break |
|---|---|---|
| The long-term cost; 16 | 1.4-1.8 | 1.5-2.3 |
| A quarter of it; 8 | 0.9-1.2 | 1.1-1.3 |
| A quarter; 0 | 0.7-0.9 | 0.8-0.95 |
| **Half; 8** (floods not forced) | 0.95-1.3 | 1.4 or more at first |

The first row was a mistake: every needless flood read as a break, resent a first keyframe in transit, and stopped enhancement for 4 s.
The ranges nearly touch, so the threshold errs towards a break. A report from the dead end to the source would be better evidence, and is the next step.
What is left of the freeze is about 400 ms until the source resends, and up to 470 ms for a backlog whose chunks collide with each other.

**The whole scenario still misses 1 s on seeds 1 and 3 of 5** at a759b2e (1,011 and 1,829 ms). Neither was traced. One known gap is that a chunk which is lost on the flood's path cannot be resent.

In the crowd of `match-night-harsh.yaml`, a flood's costs were about twice the beacons', and a talker that followed them got 0.46 to 0.57 through. Without any floods the same talker also failed
on one of two seeds of a cut, so they are not the only cause. With voice off floods in congestion, and the new scale, seeds 1 to 3 gave 0.89, 0.93 and 0.81.

## Fewer transmissions on an intact path

East, field profile, mean age of base chunks at command. None was kept: no variant moved the screens' join of about 215 ms, and the gains are near the noise.

| Variant | Age | Pushed symbols and repairs | Seeds |
|---|---|---|---|
| Unchanged | 217 ms | 29,000 | 3 |
| A parity symbol on every base chunk | 195 | 29,000 | 3 |
| Two candidates for enhancement; one | 208; 223 | 27,000; 29,000 | 3 |
| Later candidates for enhancement wait for the first one's claim | 220 | 29,000 | 3 |
| Shorter links | 216 | 31,000 | 3 |
| Volunteers for a first offer; a spare symbol in each repair (unchanged: 229 ms, 33,000) | 219; 231 | 33,000 | 2 |

A run in which almost no enhancement was pushed had an age of 176 ms against 226, so enhancement is the largest avoidable delay.
