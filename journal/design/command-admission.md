# Admission at command

All figures are simulated.

## Problem

`capacity-12.yaml` gave screens a live share of 0.81 and 0.84 (seeds 1, 2), and its worst feed 0.35 and 0.55, while guards had 0.99.

## Utilization was the wrong signal

The first version carried the highest utilization along each feed's path, and shed enhancement above 0.64 and whole feeds above 0.70. One
fight at full rate is healthy at 0.6, because its own tree causes the load. Converging feeds collapse well below that.

| 866 devices, only screens watch, one seed | 12 feeds | 20 feeds |
|---|---|---|
| Utilization ceilings | 0.81 | 0.45 |
| The same, base layer only | 1.00, at 33% busy | 0.50 |
| No admission, base layer only | 1.00 | 0.43 |
| **Queueing delay, and an enhancement budget** | 1.00 | 0.90 |

The cells are live shares; a refused feed counts as not live. Command now watches each base layer's delay above its least, and lets
enhancement in only while all feeds together stay under ten base layers. It decides centrally, because only it sees every feed, and many
sources that probe on their own all step up at once.

## Other incidents' enhancement

Command's budget does not govern the trees that a feed passes through. A forwarder therefore lowers its enhancement ceiling for each
other feed that it hears going to command.

| Reserve for each feed | `capacity-12` screen live share | Its worst feed | Its enhancement | `capacity-6` enhancement | `capacity-24` screen live share |
|---|---|---|---|---|---|
| 0 | 0.71, 0.72 | 0.15, 0.17 | 0.61 | 0.88 | 0.23, 0.25 |
| **0.15** | 1.00, 1.00 | 1.00, 1.00 | 0.56 | 0.81 (seed 1) | 0.28, 0.31 |
| 0.25 | 1.00, 1.00 | 0.98, 1.00 | 0.48 | 0.74 | 0.27, 0.35 |

Delay-based admission without the reserve was no better than the first version on this scenario: the reserve is the gain.

## Which feed to refuse

Refusing the newest feed kept those that were failing anyway, and their viewers' keyframe requests loaded the trees further (about 350
keyframes in `capacity-24.yaml`). Under overload the slowest feeds now go to the end of the order. The threshold also became relative to
the path's least delay, three times higher with five feeds or fewer: a fixed 200 ms had refused one of three feeds on the 45-hop paths of
`airport.yaml`, and healthy feeds on slow hosts. These two changes were measured together: screens' live share in `capacity-24.yaml` rose
from 0.30-0.31 to 0.38-0.40, and keyframes fell to 110-160.

## What limits 24 incidents

Command's radios carry 17 or 18 base feeds when nothing else is on the air. With 24 trees in the venue, every path crosses others' base
layers at 50-65% busy, and about 10 feeds arrive. Guards keep a live share of 0.98. Smaller trees ([media-tree.md](media-tree.md)) would
help most.

## Pinned feeds

Exempting a pinned feed from shedding was not enough: under 85% jamming the unpinned cameras kept resuming beside it, and its live share
in `pinned.yaml` was 0.64 to 0.98 (3 seeds). A camera that overhears a pinned feed now lowers its own ceiling by 0.3 times the jammed share:
0.98 to 1.00 (5 seeds; 0.45 was no better). Without jamming it yields nothing, or it would give up its base layer to the pinned feed's enhancement.
