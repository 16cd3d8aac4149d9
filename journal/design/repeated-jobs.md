# One implementation for each repeated job

## The problem

A review found seven classes that stored state as empty files, six that pushed assignments, and fourteen that doubled a timeout by hand.
Each copy had its own handling of a failed write or a reset. These folds were meant to change no behavior, so a simulated history had to stay byte-identical.

## Markers

`platform.MarkerSet` now queues, orders and retries every marker file, under the same names. The other six classes keep only what their markers mean.
The copies differed in one deliberate way, which is now two methods. A holder's marker is deleted even if its successor cannot be created, which frees an inode for the retry.
A footage marker stays until its successor exists.

## Pushes

The review proposed one Trickle timer (RFC 6206) for each interface. It was not built, because the six classes do not answer the same signal:

| Class | Trigger | Why a digest cannot replace it |
|---|---|---|
| `SuspensionPusher`, `SuspensionRepeater` | A beacon is being sent | They serve one-way links, over which no digest arrives, and add no frame. |
| `SuspensionBroadcaster`, `UplinkSuspensionPusher` | An alert is being sent | They must arrive with the alert that waits for them. |
| `UplinkAssignmentPusher`, `CrowdAssignmentPusher` | A digest that is behind | Trickle could replace these two. That changes the protocol, and needs nights with staff changes, which the generators lack. |

Four of them shared a part of Trickle: a count and a due time that restart with a new state. That is now `PushSchedule`.

## Backoff

Nine more intervals use `Backoff`: a relay path's hold-down, site and recorder announcements, footage offers, key prompts and announcements, demands,
a refused talker's wait, and assignment repair. The rest are no plain doubling: they scale a measured round trip (`CongestionWindow`, `Requester`, `Repairer`, `CatchUpTimeout`),
have a limit that varies (`NewEpochBuffer`, `DemandAnnouncer`, `FlowController`), or shift by a count that serves other purposes too (`Handshake`, `CommandPolicy`, `Viewer`).

## Check

The histories of `chaos-13000245` and `chaos-13001015` have the same SHA-256 before and after. Together they have 30 crashes, 6 full disks, 8 suspensions or reinstatements, and 13 sign-ins.
The first version failed that check on one of them. It gave every marker the same retries, and on a full disk the extra operations delayed other writes.
That cause was inferred: removing the retries restored the hash. One difference remains outside these runs: a deletion that fails is now repeated, also for epochs, watermarks and unsynced alerts.
