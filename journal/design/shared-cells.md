# Feeds that share a weak cell

All figures are simulated. `capacity-24-weak-cells.yaml` needs 18 served feeds, and served 15 on seed 1, with a worst talker of 0.76.

## Cause

A log of each chunk's first path showed that the grants refused almost nothing. Enhancement filled each cell until its round trip, 160 ms when idle, stood at 260 to 290 ms.
At 250 ms an uplink leaves the gradient, so the camera sent its chunks to a neighbor, whose measurement of the same cell was a second old and whose rate was fresh. About half of the
base chunks then searched for an uplink by radio before they fell back to the mesh.

**Wrong guess:** that a change to the tree or to custody had caused the fall from 20-23 feeds. We did not bisect, because the log explained the loss.

## Options

The test venue has every third guard and only the screens' watches, so 22 of its cameras are connected. One run each, seed 1. The old design was not run on it.

| Variant | Served | Worst talker | Cameras' median round trips |
|---|---|---|---|
| A separate rate for enhancement, with a shorter queue target | 20 | 0.85 | 235-308 ms |
| ... with a target of a fifth of the headroom, not a third | 20 | 0.81 | |
| **The first, and a queued uplink stays in the gradient up to 450 ms; smaller additive steps; a rate falls from what is used; voice leaves at 250 ms** | 22 | 0.96 | 192-255 ms |
| ... and it stays during its hold-down too | 22 | 0.97 | |

The last row's live share was 0.987 against 0.994. A separate rate alone was not enough, because the escape through the neighbors bypassed every rate.

The whole scenario then served a mean of 20.7 feeds and passed on seeds 1 to 3, with a worst talker of at least 0.89. At a759b2e, seeds 4 and 5 passed with a mean of 21.
The feeds that are not served are among the last to start, and are refused on the radio.
Between two islands, enhancement stayed at 0.72 on a weak cell, and fell from 0.92 to 0.88 on a good one (2 seeds).

A first version let enhancement use its minimum rate on a choked cell, and `ChokedCellTest` missed an alert's deadline. A path that is too slow for voice now carries none.

## A hold for alerts that were not late

At 577b671 the scenario served 2, 9 and 22 feeds on seeds 1 to 3, with a worst talker of 0.64 to 0.71. 0.4.0 had served 20 to 23.

**Wrong guess:** that path admission, which skips a feed whose best path is an uplink, admitted too many. A log showed chunks unanswered at an idle round trip instead.
On the test venue, a few guards became bridges, and an alert every 0.5 s made each bridge's digest differ from the relay's by the one record in transit. The relay took
consecutive differences for one lag, and held the video of every guard. The grants did not know of the hold, so each guard queued its chunks and their repairs,
up to three times the cell's rate. After the hold they left together, and the round trip rose to 1.2 s.

| Variant, on the whole venue | Served, seeds 1 to 3 | Worst talker |
|---|---|---|
| A bridge's lag ends once both logs have reached the count at its start | 19, 18, 21 | 0.91-0.97 |
| **... and held video takes the mesh, and is not repaired on the uplink** | 21, 23, 21 | 0.90-0.93 |
| ... and a guard with a slow uplink avoids its neighbors' too, and voice leaves the uplink at its first timeout | 16, 18, 20 | 0.87-0.90 |

Three seeds do not rank these rows: a near copy of the second, with a client's keyframe retries and one more byte in each announcement, served 17, 17 and 18.
At 701b2de9, which also has the later changes to anypath and termination, seeds 1 to 4 pass with 21, 24, 21 and 24 feeds, and a worst talker of at least 0.89.
