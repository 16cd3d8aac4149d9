# An incident's first camera outranks further angles

All figures are simulated, on the field profile.

## Problem

The wall gave each incident a tile first, but airtime went to the oldest emergency feeds. Eight guards press at one gate under a jam, and one at another gate 13 s later: in six runs of six, the second incident
had a tile and never a picture, while three to six angles of the first were served.

## Options

| Option | Verdict |
|---|---|
| The wall pins each first camera | Rejected on paper. Pins are the operator's, stored, and limited to 16. |
| The wall says so in its demand | Rejected on paper. It needs a flag in `watch`, the interest and the demand, a rule for screens that disagree, and a screen. |
| Further angles get a later start within the class | Rejected on paper. Admission lets only a better class ignore the load before it, so the new feed would still be refused. |
| Further angles become routine feeds | Rejected on paper. They would yield to a report's camera. |
| A class of their own, which each source derives from its log and the announced feeds | Chosen. No message changes. |

| Late incident's first picture, seeds 1 to 3 | Before | After | Other feeds served, before; after |
|---|---|---|---|
| Jam of 0.5 | never | 493, 423, 448 ms | 5, 6, 6; 5, 5, 5 |
| Jam of 0.7 | never | 1,233, 1,502, 424 ms | 3, 4, 3; 3, 2, 3 |

`PageActionsTest.laterIncidentsOnlyCameraTakesTheAirtimeOfFurtherAngles` is that scenario.

## Limit

A source knows that an older camera is on, and not whether its picture arrives. If the wall replaces a first camera that is announced but late, the replacement keeps the rank of a further angle.

## The simulator's wall

`WallSelection` is a copy of the page's rule in Java. Both now run 30 generated cases of `wall-selection-cases.jsonl`, whose expected values came from the page. They found one difference at once: beside 11 pins,
the copy added tiles for incidents that a pin already covered. It also lacked the page's failover from a camera without a picture.

## Not merged

[first-camera-rank.patch](first-camera-rank.patch) applies to the commit that adds it. It runs `IncidentService` in every `MeshNode`, whose reads warm the alert log's cache, so `DiskFaultTest.keepsTheTimeOfArrivalOfARecordThatANeighborSupplies` needs another way to start cold.
With it, `chaos-920579` and `chaos-7002090` also miss an alert's deadline, which [any perturbation can cause](../bugs/alerts/deadline-margin-in-a-jam.md).

On crisis nights 21000 to 21053, each run once, it gained nothing that these scores show. With and without it, 16.5 and 14.5% of the screens failed, and panics had 97 and 98% of their tiles visible, and 0.94 and 0.97 of the worst talker's speech.
