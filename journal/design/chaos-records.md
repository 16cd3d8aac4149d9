# Chaos for sign-ins, suspensions and footage

## Problem

The faults in [durable-assignments.md](durable-assignments.md) were found by outside clients, because chaos drew no staff request, recorder or corrupted file. Times
here are simulated. A seed costs 4.2 to 4.8 s of CPU time.

## Design

| Option | Verdict |
|---|---|
| Draw the new events from the existing stream | Every recorded seed would become another scenario. They have a stream of their own, and follow the old events, whose indexes seed further randomness. Histories still shift. |
| Compare every node with a reference model | Wall clocks decide between concurrent requests, so the model would repeat the product. The checks cover requests without a rival, and agreement for the rest. |
| Read clips with the store's reader | It would share the store's faults. The audit searches the disk's raw bytes for each payload. |

## Can it fail?

Each defect was patched into the core by itself, and fault seeds 1 to 24 were run.

| Defect | Check | Seeds of 24 |
|---|---|---|
| The reply precedes the write | `assignment_undone` | 3 |
| The same, and every write is delayed by 1 s | `assignment_undone` | 15 |
| A corrupt table is trusted | `assignment_undone` | 8 |
| A failed write leaves no marker | `assignment_undone` | 1 |
| No anti-entropy | `assignment_diverged` | 17 |
| Alerts have no watermark | `suspension_leak` | 2 |
| A suspended device shows alerts | `suspension_leak` | 13 |
| A suspended device may watch | `suspension_leak` | 6 |
| The first receipt deletes a clip | `footage_lost` | 1 |
| A full disk deletes the clips | `footage_lost` | 0, then 2 |

The last was missed at first. The simulated disk never reported the exception that starts the store's full-disk path, and faults came in a feed's first 2 s,
before any clip was closed.

## What it found in the product

| Seeds | Cause | Fix |
|---|---|---|
| 38, 61, 66, 77 | A reinstated device played its cached frames again. | A closed voice player keeps its position, and video resumes with a frame captured after the suspension. |
| 69 | A sign-in was flooded but lost in a crash. The sign-out then did nothing, and the holder came back. | Sign-out is published without a holder too. |
| 69, next build | Alerts that were held for a suspension were shown after a restart. | The awaited watermark is a file name. |
| 10382 | The reply preceded the old snapshot's deletion, so a flipped bit in the new one restored the holder. | Reply after the deletion, which costs a second sync. |
| 14, 36 | Repair asked the last neighbor heard, which may be one-way, and waited 4 s between rounds under load. | Select by link cost, doubled for each attempt, and back off from 250 ms. |
| 92 | In a tunnel the suspension took 5 s, at two hops for each retry, and the alerts that wait for it took 1 s. | Flood it in the alert class. A waiting node answers a fetch as soon as it can. |
| 1111 | A bridge asked its many waiting neighbors before its relay, which cost more. | Every other fetch goes to the first announcer: 0.7 s instead of 2.7 s. |
| 10120, 10486 | A later suspension raised the sum above a watermark that included an earlier one. | A flood repeats the three before it, and a watermark names the sender's latest: 8 more bytes. |
| 10217 | Seven requests in a row were lost on a saturated channel. | Retry after 1 s without a summary, from a budget of 8. |
| 10551, 10605 | In a tunnel, broadcast replies arrived 10% to 70% of the time, and a lost digest cost 3 s at that hop. | Unicast below 70% delivery. A change is in 6 beacons instead of 2. |

For 1111 I first blamed the uplink's queue and raised the fetch's class. The history did not change by a millisecond, and I reverted that. For 10217 I considered
fetching without a summary while the table is small. That would have helped chaos, whose tables are small, and no real shift. The fixes were made in groups, and
any change shifts a history, so their separate gains are not measured, and a seed that now passes proves little.

## What it found in the checks

| Seeds | Case | Now |
|---|---|---|
| 78, 10649 | The 2 s wait timed out on a device that only overheard the informed ones, or was cut off during the wait. | Exempt. Exempting every timeout would have hidden 92 and 1111. |
| 140 | A recorder died, and the device and the other recorder both restarted. Clips were deleted after one receipt. | Exempt, and a stated limit: an absent recorder is remembered only in memory. |
| 10139, 10682 | A sender flooded an alert that its full disk refused, restarted, and sent another. The first came second, marked `late`. | Treated as a lost disk. Holding the alert back would lose an emergency. |

A review then found five exemptions wider than their promises, and narrowed them:

| Check | It accepted | Now |
|---|---|---|
| `alert_order` | A pause in place of the restart, and a crash long after the disk was freed | A crash within 1.5 s of writable disk |
| `suspension_leak` | An overhearing device that did not wait at all; every leak after a device's first; previews | The wait must fit after the first suspension. Any leak after 2 s of contact counts, and so do previews. |
| `alert_saved_early` | A suspended device as a holder although it had no path to the sender | It needs contact before the report. |
| `alert_saved_early` | 2 s more for every alert of a scenario that has a suspension | Only from the first suspension on |
| `media_leak` | Every zone that a guard had ever been in | Its zones from 100 ms before the capture until the playout |

## Campaigns

| Build | Fault seeds | Failed |
|---|---|---|
| First | 1 to 80 | 8 |
| No replays; peer selection; sign-out | 1 to 300 | 8 |
| Faster suspensions | 1,000 to 1,299 | 1 |
| First announcer | 10,000 to 10,699 | 10 |
| All of the above | 20,000 to 20,299 | 3 |

## The last failures

Each was traced on the build where it failed, except 10294, which no longer failed there. Each fix has a test that fails without it.

| Seeds | Cause | Fix |
|---|---|---|
| 20137 | A screen with a rolled-back and full disk showed a new alert of its own from memory, restarted, and then showed an older one without `late`. | An empty file records such a show, and own records that are fetched later are marked. Marking them always needs no file, but labels every own alert after each lost disk. |
| 20250 | A lost flood was repaired hop by hop, at 0.45 s for each round, along a tunnel of 50 guards. | Nodes with few neighbors broadcast what they repair. The last device agreed 1.9 s after the restart, instead of over 12.6 s. |
| 20295 | A sender with a full disk needed the receipt of a screen 23 hops away. The alert arrived in 0.9 s, but the sender had no route for over 4 s. | Query without a route. This gains less than I expected: 6 of 7 such queries were lost in the jam, and the save went from 6.1 to 4.5 s. |
| 10294 | A crowd overheard an alert, and the suspension crossed a choked cell 1.9 s after the timeout. | The watermark lists up to four suspended IDs, 2 bytes each, and only a listed device waits 4.5 s. My first value, 10 s, missed the deadline in seed 33119, where a rollback destroyed the only copy of the suspension. A signed suspension in every alert message would cost 85 bytes, and an endless wait would let one forged list silence a device. |
| 31005, 32116 | After one timeout, nodes ignored that watermark and no longer passed it on. | They announce it for 60 s more, and a listed device waits again. I first blamed a full bundle, whose watermark took a datagram of its own. That hole was real and is closed, but no seed has shown it. |
| 33188 | A full disk lost a sender's alert. After the restart it published the next at once, without naming that one, probably because the first digest came from a restarted neighbor that lacked it too. | With the marker of 20137, it listens for 600 ms instead of 100 before it asks. |
| 5000057 | A relay's five rounds of repair through a choked cell, 3 to 5 s apart, each lost one of their four datagrams or asked a peer that lacked the sign-in. | Push the newest assignments to an uplink peer that stays behind. |
| 7002090, `alert_order` | A receiver waits for a sender's earlier boots only if the merge directly precedes the chain's first record. A broadcast repair had packed the merge already, so another record came between them. The alert was marked `late`. | The packer moves the merge next to the first record. |
| 7002744, `alert_order` | The cause of 7002090: device 158 got a bundle with five records between the merge and the first record. | The same change. |
| 7004116, `assignment_undone` | A device's clock stepped back 7.6 s and its snapshot was corrupted, so its sign-out had a lower version than a lost sign-in. The intent to repeat the sign-out was only in memory, and a second restart preceded the repair. | A device that boots with incomplete assignments signs out if a peer has a higher version of its holder. This also ends a stored sign-in, because repeating that could undo a later sign-out after a rollback. |

## What is left

[alert-near-misses.md](alert-near-misses.md) has the later fixes of 7001076, 7004825 and 33306.

In seed 7001076 (`assignment_diverged`) the tables agree, but device 12 presumes itself suspended after a corruption until a screen confirms its table. The only
screen had a loss too, was paused until 18.5 s, and finished settling at 29.0 s. Queries are up to 4 s apart, so a longer run recovers at 32.27 s, and the seed ends at 32 s.

In seed 7004008 (`alert_not_saved`) device 103 saved after 5.04 s, in a 4.6 s jam with full disks on about a third of the devices. Its third request obtained one
receipt, and only its tenth the second. The query to a screen was deferred twice for contention. I did not trace the individual losses.

In seed 7004937 (`silent_refusal`) device 15 was paused 1.65 s after its last frame, while other viewers were reporting `unreachable`. After the pause, `Viewer`
restarts its 300 ms grace period, and reported after 0.42 s. The check adds both spans: 2.07 s.

In seed 7004825, `alert_missed` reports 8 alerts on 15 devices for up to 21 s, but no device of that partition had them. Device 30 showed them from memory while its
disk was full, crashed at 9.7 s, and joined the partition at 10.7 s. The check counts a device as a holder from its show until its disk is replaced. Without the full
disk, the scenario passes and device 19 shows the first of them at 10.83 s. The check is unchanged, so the seed still fails. It should end a holder's span at a crash
that precedes the write, but would then not see the device fetch the alert again, since a client is not shown it twice.

Seed 7002090 still misses one deadline by 21 ms. Device 64 had the alert at 9.7 s, after a jam, but waited from 8.8 s until the 2 s timeout for a suspension that
its 12 fetches did not obtain. I did not trace why they failed.

From reading `BundlePacker`, a first record still travels without its merge if the two exceed one datagram, or if it is a resolution that is packed as a companion.
I have not reproduced either case.

In seed 33306 a full disk tore a device's first snapshot. The next boot could not tell that from corruption, and its precautionary sign-out ended a durable move.
`assignment_undone` still reports it. A marker for "no snapshot was ever stored" would tell the two apart; I have not tried it.

A screen's receipt is routed, and no repair carries it, so a sender with a full disk still depends on routes through a jam. Three guards' receipts would be as durable
as the present rule, but change what *saved* promises. Another device that restarts with a full disk can still show an unmarked inversion, if the sender lost its disk too. No seed has shown that.
