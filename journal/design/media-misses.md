# Media limits that 577b671 missed

All figures are simulated, except the audit's. [shared-cells.md](shared-cells.md#a-hold-for-alerts-that-were-not-late) has `capacity-24-weak-cells`.

## An emergency call waited for command's ticks

In `emergency-call` the overload loses beacons, and a chunk returns to an earlier custodian. Together these look like a cut-off command, so the talker and its next hops
offered nothing for 300 ms. Emergency voice now skips that wait; the backoff of a circling chunk still bounds it.
On seeds 1 to 16 the lowest share rose from 0.946 to 0.959, and the mean from 0.986 to 0.991. That difference is within the seeds' spread.

## Feeds without viewers resume first

In `refused-feed-resumes`, a refused feed counts as watched while its previews have credit. That credit decays with each chunk, which for previews is every 0.75 s, and forwarders
that still have some keep asking their suppliers. The feeds therefore stay watched for about 2 s after their viewers leave, and resume first. Each resumption reserved airtime
on every path to command, although none of those feeds goes there. Command's `Interest` and `Demand` play no part, because no screen watches them.

| Variant | Seeds of 1 to 16 that miss | Mean visible share |
|---|---|---|
| None | 12 | 0.96 |
| Only feeds that go to command reserve on its paths | 7 | |
| ... and only those delay a return on the path | 6 | |
| ... and any final prune ends a preview's credit | 8 | |
| ... and a requester's final prune does | 6 | |
| Preview credit decays four times as fast | 8 | 0.91 |
| ... with the second row | 5 | 0.91 |
| Six times as fast, with the second row | 4 | 0.87 |

At 701b2de9, 12 seeds miss: 10 with the second row, and 2 with the fourfold decay too.
Faster decay costs previews, and the other additions are within noise. Untried: a routed notice from a viewer that leaves, after which the source asks the others to confirm.

## A talker behind a fading link

On seeds 1 and 2 of `match-night-harsh` the worst talker is device 1081, at the screens. 0.4.0 missed that limit on one of five seeds, while serving at most one feed.
After the surge the talker stands where the two ways around the stadium cost about the same. The cheaper way passes one weak link, to device 663. When that fades, anypath parts
are retried in front of it until they expire, at utilizations from 0.1 to 0.5. The other way starts several hops back, and the gradient turns more slowly than voice expires.

| Variant, on the first 38 s | Worst talker, seeds 1 to 3 |
|---|---|
| A voice part that is stuck on a quiet channel continues by custody transfer | 0.62, 0.19, 1.00 |
| Voice always uses custody transfer | 1.00, 0.43, 0.98 |

Neither was kept. In the second, chunks circled in the same dead end, and custody transfer [loses talkers on loaded nights](anypath.md#what-each-part-gains). Untried: a second copy on a disjoint path.

## The audit's two media failures

**`no_airtime` while a screen restarts.** The guess was a suspension for alerts. The record refutes it: that would stop all video, and both refused viewers kept getting the feed of device 4.
That feed had been pinned 0.5 s before the other stopped, as a restarted screen joined all three. A pin takes the allowance of every other feed, so the terminator probably stopped one
on a host whose load reads as airtime. The record has no terminations, so this is an inference.

**Long refusals without a preview.** In seed 41's record the cameras made previews during all 16 such refusals, and in 12 of them other viewers got some.
The viewers without any were mostly far from the source. A simulated copy of the corridor had none in 159 long refusals with one talker, and 1 in 233 with two talkers and two screens.
There the terminator stopped previews 1,477 times in four runs, so a long path probably often has a hop that has stopped them. They yield to voice by design, and this was left.
