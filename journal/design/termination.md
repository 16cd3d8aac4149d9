# Terminating flows on what happens, not on a prediction

All figures are simulated. [media.md](../../docs/internals/overload.md#signals) has the resulting rules, and [performance.md](earlier-figures.md#fixed-scenarios-of-release-050) the final figures.

## The problem

At fe2a220, `capacity-12-wide-sense` served 0 to 2 feeds, and 102 of 250 random load sweeps failed. A timeline for each feed, in rank order, showed three faults:

1. **Too slow.** Meters, a pause, beacons and a quorum took 1.5 to 4 s to stop anything. By then the best feeds had lost their chain of frames.
2. **Blind.** With hidden senders, a third of every feed's viewers could starve at a utilization that the meters called fine. Nothing was refused.
3. **Too deep.** An overload inflates every meter, so the cutoff then fell past the best feed too.

All three come from terminating on a prediction. Admission has to predict. Termination can wait for evidence: a chunk that is late at one hop.

## Method

Three cheap workloads: 24 load sweeps that mostly failed (seeds under 65), cut-down stadiums with the wide sense range, and the jamming scenarios on random seeds.
One run's noise is about 1.5 feeds, so single comparisons misled. Most gains below are main effects from randomized factorial runs, in which every switch is drawn
for each run and a linear model is fitted. "±" is a standard error. The whole stadium was run on seeds 1 to 12, so the seeds that are reported did guide some choices.

## What each change gains by itself

| Change | Measure | Gain |
|---|---|---|
| Termination on late chunks with notices, in place of meters and a quorum | Failed sweeps of 24 | 15 to 10 |
| | Voice, `overload-no-signals`, once returns also need admission | 0.86 to 0.91 |
| **Claim timeouts grow with the hop delay** | Feeds served of 12 on one path, with no control | +3.1 ±0.6, from a mean of 3.9 |
| No penalty for a silent candidate under congestion | The same | +2.0 ±0.6 |
| Backoff linear in the utilization, not quadratic | The same | +0.9 ±0.6 |
| An overload lowers the capacity estimate | Feeds served of 7, cut-down stadium | +1.5 ±0.3 |
| Enhancement yields at 30 ms of hop delay, not 60 | The same | +1.3 ±0.3 |
| A candidate's repair request waits for the congestion delay | The same | +1.1 ±0.4 |
| New feeds stop before established ones | The same | +1.0 ±0.3 |
| A hold is no longer shortened merely because the source has spare airtime | The same | +0.8 ±0.3 |
| Holds grow by 5, not 2 | The same | +0.8 ±0.3 |
| Repair retries grow with the hop delay | The same | +0.5 ±0.4 |
| A viewer waits 900 ms for repair, not 350 (800 was kept) | Keyframes in a sweep | -11 ±2, of 68 |
| Enhancement pauses for any feed's keyframe | Feeds served of 5 in a sweep | +0.5 ±0.15 |
| Termination at the source suspends the feed | Voice in the jamming scenarios | +0.017 ±0.006 |
| Under a jam, the last feed yields if it is late itself | Failed jamming runs | -6 to -11 points ±5 |
| Admission never refuses the best feed without a jam | Base share, `sector-slow-radio` | 0.70 to 0.99 |

The largest gain was not in the controller. Counting symbols by second showed the cost of each feed's path to command tripling in an overload, before any keyframe.
A claim timeout of a few milliseconds fired while the claim was still queued. The retry started a second copy of the chunk, and the copies kept the overload alive for seconds after its cause had gone.

## Failures and wrong guesses

| Idea | Result |
|---|---|
| Stop new feeds on hop delay alone, before any chunk is late | A feed's own keyframe raises the delay. It stopped feeds at a utilization of 0.17. |
| Scale admission down with the hop delay | The same: live share 0.61 to 0.33. The delay is valid only before the feed starts, so only the source now checks it. |
| Suspend a feed on termination anywhere near its source | Base share -0.11, and no more feeds served |
| Fewer candidates, no volunteers, repeated claims, or offers without data, against duplicate copies | No gain, or a loss of 1 to 2 feeds |
| A late new feed stops itself | 3.4 feeds, not 4.4 |
| Larger steps at a hop delay over 45 ms | No gain |
| A tighter request budget, or a lower one for enhancement | 13 keyframes, not 2; no gain |
| Shorter holds under a jam, faster returns, a longer drain time, a faster recovery of the estimate | No gain in 679 runs |
| Each node timed an overload from its own late chunks | The drain time restarted that clock, so no established feed ever stopped. Voice fell to 0.82. Notices now share the clock. |
| Hop delay alone as proof of load | One keyframe at a utilization of 0.26 stopped an emergency feed for 3.4 s on `airport` |
| Holds on the path to command that grow by 5 | A cell that was choked for 4 s cost 13 s of video. They grow by 3. |
| Suspended feeds retry every 10 s | Two that were refused together retried together, and broke nine feeds that had been stable for 13 s. They now wait up to 24 s, or until a better feed ends. That makes the harm rarer, and often later than the scenario's end; it does not remove it. |
| The long wait for repair everywhere | A chunk that a crash had destroyed froze `festival`'s screens for 1.8 s. A viewer with spare airtime waits 350 ms again. |
| The same long holds for every feed | On `match-night-harsh` the fight itself, once stopped for voice, stayed off for up to 40 s. The cut-down workloads had no such case. The limit now grows with the number of better feeds. |

The meter-based termination was deleted, not kept behind a switch, because it was better on no workload.
