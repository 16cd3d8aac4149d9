# One allocator for airtime

Superseded by [flow-controller](flow-controller.md): "Now" below is the build of this entry, whose allocator has been deleted.

All figures are simulated. Each row compares two builds that differ in that mechanism alone, on 1 to 3 seeds unless it says otherwise. Rows come from
different builds, so they do not add up. [performance.md](earlier-figures.md#fixed-scenarios-of-release-050) has the final figures.

## Old and new

| | 0.3.0 | Now |
|---|---|---|
| Who decides | Separate rules for shedding, suspension, admission at command, and uplinks | One rank order for all flows, and a cutoff in it |
| Capacity | Utilization limits tuned on the ideal radio | [Learned from hop delay](capacity-estimate.md) |
| Repairs and joins | Outside the budget | Charged to their flow |
| Voice | No admission | Admitted by the same cutoff |
| Forwarding | Separate code for trees and for the path to command | One engine with two next-hop policies |

## Admission

The first design had one threshold, and terminated whatever exceeded it. It oscillated: a terminated feed freed airtime, returned with a keyframe and 150 joins,
and broke its neighbors. RFC 5559's two thresholds ended most of that: admit up to a low one, and terminate only above a high one.

| Mechanism | Measure | Without | With |
|---|---|---|---|
| Admission at 0.55 of capacity, not 0.7 | Feeds served, `capacity-24` | 2.5 | 11 |
| A new feed that does not fit near its source is refused as a whole | The same | 9.5 | 12 |
| An uplink queue target of 10 ms, not 20 | Feeds served, weak cells | 19.5 | 23.5 |
| ... of 20 ms, not 70 | The same | 10 | 16.5 |
| A late pinned feed preempts routine video without a quorum, from a hop delay of 20 ms, not 60 | Seeds of 16 on which `pinned` joins after 1 s | 5 | 0 |
| Enhancement pauses for 1 s after a repeated keyframe | Seeds of 16 on which `overload-field` inverts the loss order | 7 | 1 |

## Trees and repair

| Mechanism | Measure | Without | With |
|---|---|---|---|
| No new forwarder merely for a low supply, which collisions also cause | Enhancement, `sector` | 0.81 | 0.91 |
| A later first repair request | The same | 0.91 | 0.94 |
| Skip a burst after overhearing 1.5 copies | Enhancement, `sector-field` | 0.63 | 0.65-0.68 |
| A spare symbol on the third request | Freeze p99, ms | 605 | 432 |
| No requests for chunks that a holder refuses or no longer has | Requests | 10,000 | 4,000 |

## Failures and wrong guesses

| Idea | Result |
|---|---|
| Cutoffs that apply for two hops, and slower escalation | `capacity-24` served 0 to 2 |
| Parity on every tree hop | Enhancement 0.91 to 0.82 |
| Asking a neighbor that probably holds the chunk | Enhancement 0.61 to 0.54 |
| Suspending a source on termination | No gain |
| A larger reserve beside a pinned feed | Joins stayed slow. The trace showed five routine cameras still sending chunks a second old, because no quorum had formed. |
| A keyframe after each local refusal | It doubled the one that had just ended the refusal, and superseded it in flight |
| Pausing enhancement after any two close keyframes | Joins ask for keyframes too: `late-join` fell from 0.73 to 0.36. The request now says whether the picture was lost. |
| Enhancement leaves twice the transit airtime free | Four feeds on one path (`angles`) kept 0.03 of their enhancement |

## The last two constants

Feeds served, as the mean of seeds 1 to 5; for `angles`, the enhancement share.

| Admission share | Transit reserve | `capacity-12` | `capacity-24` | Weak cells | `angles` |
|---|---|---|---|---|---|
| 0.75 | 2 | 11.0 | 11.2 | 16.4 | 0.03 |
| 0.85 | 1.4 | 12 | 10.2 | 15.2 | 0.08 |
| 0.85 | 1 | 12 | 7.6 | 14.2 (4 seeds) | 0.17 |
| 0.95 | 1.4 | 12 | 4.0 | 16.6 | 0.08 |
| 0.95 | 1 | 12 | 6.2 | 14.4 | 0.17 |

0.8 and 1.05 were chosen between these rows. They were thus tuned on the seeds that performance.md reports; the chaos seeds there are fresh.

[termination.md](termination.md) later replaced the upper threshold, which allowed 0.88 and 0.7.
