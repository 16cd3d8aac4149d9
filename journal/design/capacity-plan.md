# Planning capacity by simulation

## Problem

`plan` estimated the load from shortest paths. That ranks sites, but gives no number of feeds: what a venue serves depends on admission, hidden
senders and the viewers' trees, none of which the estimate has.

## Design

`plan --feeds N` runs the shipped protocol. The estimate still chooses the sites for each number of wired radios, and the simulation only chooses the
number, because a trial costs as much as a `sim` and the estimate tries thousands of sites. Doubling and then bisecting needs 3 to 27 trials, where
counting up to 16 needs up to 51. Every candidate gets the same incidents, so they differ only in the radios.

The checker counts a feed as served if its connected viewers get it. A camera on an island with its viewers would pass, so the plan also requires a screen.

## Measurements

Six feeds, on the forwarding of 0.4.0. The counts are simulated, one for each trial. The check is `--seed 2` on the planned roster, which has other incidents.

| Venue | As rostered | Suggested | With them | Check | Wall-clock time of both, on about 2 cores |
|---|---|---|---|---|---|
| `levels` | 3, 4, 4 | 15 repeaters, 1 wired radio | 6, 6, 5 | 6, 5, 6 | 1 min |
| `field-300` | 3, 6, 5 | Nothing | 3, 6, 5 | 4, 4, 6 | 7 min |

The means agree on both. Single trials differ from the mean by up to 1.7 feeds, so the report prints all three.

A wrong guess was that wired radios always help. On `field-300`, 1, 2, 4, 8 and 16 of them served 4.0, 4.0, 4.7, 4.7 and 4.7 feeds against 4.7 with none. The
likely cause is that the viewers' trees overlap in so small a venue. The first version advised more radios there. It now says that they gained nothing.

## Confirmation

The first version reported the three trials that had selected the plan, which favors a lucky candidate, and compared rounded means. Now a candidate that passes three trials,
and the one that is suggested, gets three more, and more radios must gain half a feed. The check is three `sim` runs at other sites, with twice the time under load,
from a generator that shares no code with the planner. Six feeds, simulated, before the new forwarding:

| Venue | Suggested | The plan's trials | Check | Difference of the means |
|---|---|---|---|---|
| `levels` | 15 repeaters, 1 wired radio | 6, 6, 6, 6, 6, 6 | 6, 6, 6 | 0 |
| `sector` | 1 wired radio, not enough | 5, 6, 4, 3, 5, 6 | 4, 4, 4 | +0.83 |

On `sector` the first three trials alone would have been off by 1.0. The count in an overloaded venue remains an estimate: its trials range from 3 to 6.
