# Pins in the assignment table

**Status:** built, and not merged. [The patch](pins-as-assignments.patch) applies to bef09f16, and has the tests and the changes to the manual.

## The problem

[Pins](pins.md) are a second last-writer-wins table, with their own message, repetition, file and clock correction: 410 lines.
They cross between command posts only by flood, so [one topology](../bugs/lan/relays-10-sites-behind-a-relay.md) loses them while assignments cross it.

## The design

A pin is a fifth slot of a device. Its signer is a screen, and its device need not be enrolled, as before.

| Question | Choice | Why |
|---|---|---|
| Is a pin critical? | No, but a screen writes it at once | A pinned guard with a full disk would otherwise boot with an incomplete table, and be refused private speech. |
| Does it notify the directory's listeners? | No | Each of 2,400 pages would read the roster again. |
| Stored pins | A screen signs each stored pin and unpin with its old version, and empties the file once that is durable | Screens with different files then converge as they did. Releases 0adce52, 1c61f5cc and 4f563c45 share one layout; d3fc5fa stored none. |
| The evicted version of old files | Dropped | It matters only for a screen that missed an unpin and over 48 later changes before its upgrade. That pin returns until it is unpinned. |

## What failed

With the assignments' clock correction unchanged, a removed pin returned on the first seed of `PinsTest.fastClockOfAThirdScreen…`. The old list carried the time and the table together.
A digest carries the time ahead of the changes, so a screen dated its pin anew before it had received the later unpin. A pin whose date was confirmed is therefore corrected only
when it meets a change that is dated in its own future. Screens also put their time in every LAN beacon, which replaces the old request for a reading.

## Cost

With the patch, a pin reaches every device: one flood, one signature check on each, and digests in radio beacons. Without the patch, it stays on command's LAN.

The table compares b894baaf with and without the change on crisis nights 100 to 131 (simulated, paired). No night broke a promise, and no ordinary night was run.

| Score | b894baaf | With the patch | 95% interval of the change |
|---|--:|--:|---|
| Joins over 1 s, % | 9.5 | 9.8 | -4.3 to +4.8 |
| Failed viewers, % | 17.0 | 17.4 | -4.2 to +4.8 |
| Failed screens, % | 27.0 | 26.4 | -4.8 to +3.3 |
| Visible tiles, % | 62.7 | 61.0 | -3.8 to 0 |
| Served feeds, % | 46.1 | 45.6 | -2.3 to +1.3 |
| Emergency speech | 0.859 | 0.853 | -0.014 to +0.004 |
| The same, on the 10 panic nights | 0.668 | 0.649 | -0.039 to -0.003 |

The last row is the only one of 21 scores whose interval excludes 0, without a correction for their number.

## Why it is not merged

It fixes one rare topology and removes a second table, but the nights show no gain. `chaos-13000415` was not compared with and without it, and its change to stored data has had no independent check.
