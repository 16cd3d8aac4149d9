# Distant viewers, large keyframes and request storms

All times are simulated. Most comparisons have 2 to 6 seeds, so a difference under about 10% is noise.
"Cost" is the symbols sent for each symbol that leaves the source: tree, plus tree repair.

The cut-down venues:

- **Strip:** 240 guards on 445 x 30 m, with two late viewers at the far end.
- **Short sector:** the first 11 s of `sector-field`.
- **Short keyframes:** `regressions/large-keyframe-joins` in 13 s.
- **Hall:** 100 guards and a screen on 100 x 45 m, with 85 guards watching each feed. It runs on the field profile, and with
  `sense_range_m: 40, signals: false` ("wide").

## Joins across many hops

`supervisors` had joins of 1.1-5.7 s. The code had three faults, which were fixed and measured together:

1. A hop without data took its cost from any advert, so its own grandchild was an eligible supplier.
2. A break starved every node behind it, and all of them rewired.
3. Every hop staggered its burst and delayed its repair for siblings, which a chain does not have.

A routed join now names its last six hops, and each later hop follows its own route until it meets data. Route costs are no longer compared with
tree costs. A starved node keeps a parent that answers. The source floods only after five unanswered solicits, or for a viewer without a route.

| Strip, time to the first frame | Ideal | Field |
|---|---|---|
| Before (30 s runs, 3 seeds) | 467-1,926 ms | 663-1,100 ms |
| The three fixes (15 s runs, 2 seeds) | 333-761 ms | 495-807 ms |
| ... and one parity symbol on hops without siblings | at most 430 ms | 406-556 ms |

Parity left the total airtime unchanged. It was first discarded by mistake: the join metric leaves out viewers that the ground truth calls
disconnected, and the strip's viewers often are. The table comes from the histories.

### A branch that lived on the path to command

`late-join` seed 2 still had joins of 1.2-2.6 s. Wrong guesses: the request budget below (1,193 ms without it, 1,251 with it), parity (2,620 ms without
it), more tries for each next hop (1,236 ms), and routes that avoided starved descendants (1,743 ms without that).

A trace showed the cause. The viewers joined guards that overheard the feed's chunks on their way to command. Those guards joined each other and never
the tree, and their costs counted from 240 to 600. Overheard chunks kept them from starving, but each chunk that they missed was lost. Now a
forwarder's cost is at most two hops above its cheapest source of data, so the cheapest member of such a loop joins upstream. A node without a parent
advertises that cheapest cost. The slowest join fell to 303 ms, and to 318-470 ms in five variants of it.

## Large keyframes

A 120 kB keyframe takes 500-700 ms across nine hops. Tree and path to command send each chunk about 20 times, so airtime is the limit.

| Short keyframes, 6 seeds | Live share |
|---|---|
| No change | 0.941 |
| Repairs wait for the parent | 0.938-0.949 |
| ... and more pacing for hidden hops | 0.942 |
| ... and tree forwarders first among custody candidates | 0.943 |
| Never skip an overheard chunk | 0.939 |

None shortened the transfer, so playout hides it. After a keyframe has stalled the picture, frames are held to an age of up to 420 ms for 3 s, and are
shown during the next transfer. The whole scenario's live share rose from 0.964 to 0.998. The price is that latency, while large keyframes recur.

Joins gain nothing from it. With the request budget they are under 1 s on seeds 1-10 except seed 7 (1,114 ms), which has a 213 kB keyframe.

## Request storms

With its allocator's limits lifted, the field hall carries three feeds at 30% busy. With six it collapses: 34,000 repair requests and 12,000 solicits in
9 s, against 1,700 and 300. Every viewer in range has the same losses, so a limit for each node does not bound them. Now a node's own requests and those
that it overhears drain one token bucket, of 200 a second, and leaves stop before forwarders.

| Allocator on | Without the budget | With it |
|---|---|---|
| Wide hall, 4 feeds: feeds served, live share | 1.0, 0.65 | 1.8, 0.79 |
| Field hall, 5 feeds: the same | 1.2, 0.53 | 1.8, 0.66 |
| `large-keyframe-joins`: mean of the slowest join | 877 ms | 738 ms |
| `sector-field`: freeze p99 | 365 ms | 444 ms |

The overloaded field hall still serves fewer feeds than the three that fit. Making joins wait for the budget failed: leases lapsed, and the trees fell
apart. A rate of 100 a second gave a higher live share but up to twice the keyframes.

## Transmissions for each chunk

| Change | Venue | Cost before | After | Kept |
|---|---|---|---|---|
| Wait up to 60 ms for the parent before asking others, and prefer it as holder | short sector | 14.8 | 13.4 | yes |
| Tree forwarders first among custody candidates | short sector | 15.3 | 13.5 | with the path to command |
| Skip a burst if neighbor reports show every known dependent covered | wide, field hall | 9.7, 9.1 | 9.4, 8.9 | no |
| ... in place of counting overheard copies | the same | 9.7, 9.1 | 10.1, 9.6 | no |
| Four times the weight on a supplier's path cost | the same | 9.7, 9.1 | 9.5, 8.9 | no |
| Minimum supply 0.4, not 0.6 | the same | 9.7, 9.1 | 9.2, 8.7 | no; not tried on a whole venue |
| Recruit later; shorter leases; later repairs | the same | 9.7, 9.1 | 9.8-10.0, 8.7-9.1 | no |

A camera that takes 60 ms to answer was asked again meanwhile, and made up to three keyframes for one group of viewers. One request in 200 ms took
`sector-field` from six keyframes to three.

| `sector-field`, seeds 1-4 | Before f6f27c4 | With all changes |
|---|---|---|
| Tree + repair | 9.9 + 3.6 | 10.2 + 2.7 |
| Path to command + repair | 7.8 + 0.8 | 7.6 + 0.7 |
| Repair requests | 21,600 | 16,600 |
| Enhancement share (goal 0.8) | 0.54 | 0.58 |
| Join p99 | 334 ms | 369 ms |

A slightly earlier state of the media rewrite had an enhancement share of 0.67 on two seeds, at 53 s of airtime against 45 s; that drop is not traced.
The slowest joins are those of restarted viewers. Join p99 was 203 ms until a boot began with a 150 ms key check.
Next to try: let command join the tree where the two overlap.
