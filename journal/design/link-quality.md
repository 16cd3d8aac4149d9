# Link quality without signal strength

All figures are simulated. They come from a harness that read each node's costs and compared them with
the emulator's true distances; no node sees those. R is the radio range.

## Problem

Media needs links under about 0.75 R. Loss is 2% up to 0.7 R and 26% at 0.85 R, on top of about 2 points
from shadowing and idle collisions. Four beacons a second each way give 48 samples in 6 s, and the cheapest path
selects exactly the long links whose samples were lucky.

## Loss alone

On the idle Pemberton venue, the share of links at the lowest cost was 96% at 0.5-0.6 R, 44% at 0.7-0.8 R and
8.8% at 0.8-0.9 R. Only beacons count as samples. Data frames would give more, but they come in bursts that
collide together.

## Shared neighbors as the prior

The Dice overlap of two neighbor sets correlated with true loss at -0.69 (overlap over the smaller set -0.66, over
the larger -0.68), against 0.84 for the measured loss. Above an overlap of 0.75, under 3% of links were longer than 0.75 R.
As a prior it cut the 8.8% to 5.6%. In a surge of 300 guards, cheap links beyond 0.9 R fell from 1,423 to 1,156 as
the movement ended, and from 622 to 444 a second later. That is less than expected, because the reports lag the
movement too. The overlap is computed on 512-bit signatures, since it runs for every report received.

## The threshold matters more than the prior

Cheapest paths between 1,800 pairs, from one snapshot of the idle venue:

| Cost function | Hops | True loss of a hop | Hops over 0.8 R |
|---|---|---|---|
| Clean below 10% loss | 13.95 | 5.7% | 7.3% |
| **Clean below 8%** | 14.40 | 4.0% | 3.0% |
| Clean below 6% | 15.07 | 3.7% | 1.9% |
| 10%, plus a premium for overlap under 0.6 | 14.78 | 3.9% | 2.9% |
| 10%, plus a premium for overlap under 0.65 | 15.30 | 3.5% | 2.2% |

A separate premium for low overlap buys nothing that the threshold does not.

## Under load

With beacons in the BE class, a saturated channel starved them and every link died. They moved to VI. Collisions then
still made clean links expensive for more than 6 s after a jam, until samples were weighted by (1 - utilization)^3.

That weight also froze wrong estimates after a surge. The test: 110 of the sector's 245 devices move 29 m in 2 s, with synthetic
broadcasts keeping radios 23% busy. Each cell is the share of cheap links that are over 0.8 R, then the share of links under 0.6 R
that cost over 32.

| Variant | 1-3 s after the move starts | 3-6 s | 6-10 s |
|---|---|---|---|
| Before | 8.6, 10.1 | 5.6, 7.4 | 5.3, 5.0 |
| Samples age with time; collision allowance 0.4, not 0.6 | 7.2, 10.8 | 3.8, 7.6 | 3.7, 5.4 |
| **The same, and briefly silent links leave the overlap** | 6.6, 10.7 | 3.4, 8.2 | 3.1, 5.8 |
| The same, and forgetting when many neighbors are new | 5.6, 10.0 | 3.1, 7.5 | 3.1, 5.8 |

The last row's gain was within a point, from one seed, and was left out for simplicity. Forgetting when a link's overlap jumps
gave nothing and was removed. The limit is the sample rate; a signal strength from the driver would be the real fix.

## Complete reports, not differences

A complete report of 37 links is about 90 bytes. Sent in every third beacon, it needs no merging or resynchronization, and a
simulator shares one decoded copy among all receivers. With link state, the idle venue was 1.9% busy.

## Receive path

About 45% of a match-night simulation's samples were in the receive path, nearly all on dependent cache misses. Caching the
venue key removed a tenth of the samples, but wall-clock runs on a loaded machine showed no gain beyond their noise. A pass that touched all
receivers' state before delivering was 10% and 19% faster in two such runs. It needs a simulator-only method in the core's
interface, so it was not adopted on that evidence.
