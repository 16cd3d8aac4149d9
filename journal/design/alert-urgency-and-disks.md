# Emergencies behind backlogs, and disks that fail

Five wrong answers of 0.3.0 had one root: the log's single durable order was the only way to a client, and the whole log was in memory.

## Urgent records

A flooded emergency did reach a device that was catching up. It then waited, verified, for its sender's earlier records. Showing it from that buffer
fixes the live case, but not an emergency from before the boot, nor a lost flood. A peer must say which records to fetch out of order.

| Option | Verdict |
|---|---|
| A hash of the open set in every digest | 4 bytes in every idle beacon, for a rare event |
| The lagging node polls for the open set | In a storm every node lags, so it adds requests when the channel can least take them |
| Urgent IDs in answers to summaries, and in beacons while a neighbor lacks over 100 records | Chosen: no cost when idle. They replace the routine heads that they equal. |

The hard part was the opposite error. A catch-up passes every old emergency before the resolution in another sender's log, and would raise each as open.
My first design hid fetched records until the node was current, but that also hides a real emergency whose flood was lost in a storm. The
holder now sends the resolution ahead of the record, in the same datagram. That is signed and stateless. If both do not fit in one datagram, the record goes alone.

Two real processes on a virtual Ethernet pair, one with 100,000 alerts of 700 bytes from two senders and one empty. Wall-clock, one run each, on a shared and loaded 32-core machine:

| | 0.3.0 | 5ebc055 |
|---|---|---|
| An emergency from before the boot, after subscribing | 51 s | 0.19 s |
| An emergency during the catch-up, after submitting | 48 s | 0.015 s |
| The whole catch-up | 102 s | 103 s |
| Peak resident memory: holder, receiver | 445, 184 MB | 107, 92 MB |
| The holder's start-up | 3.2 s | 2.5 s |

## Memory

The records alone are 82 MB, so no packing could meet 128 MB. Memory now holds a small index entry for each record, and the last 2,048 records. Older ones are
read from disk, **blocking the event loop**. Asynchronous reads would have made `read_alerts` and every repair reply asynchronous. Floods, receipts and
urgent events read nothing from disk, but a disk that hangs on a read of an old record stalls the node.

## The mirror

Completing a short mirror at start-up fixes the reported sequence, but not a bit that flips while the node is down. So an entry is readable only once both
copies are synced. Receipts and the flood still follow the first sync. This costs one more sync before a client sees an alert, 5 ms simulated. Urgent events wait for neither.
Start-up also copies every entry that only one file has, with the code that compacts.

## Entries that are not durable

Their index can be reassigned after a restart, and an unknown cursor reads from the start, which would repeat the durable entries too. Such a cursor therefore
also names the last durable one. A stalled write counts as a failed one after two checks 250 ms apart, since one check would also fire after a pause of the process.
A stall releases the sender's own records only if one is urgent: a record that leaves before its sync can be overtaken after a crash.

## Order after a lost disk

| Option | Why not |
|---|---|
| Hold new alerts until the old log is back | An emergency would wait for a backlog. |
| Name the heads that a neighbor advertises as predecessors | If their only holder fails, the new alerts are blocked for good. |
| Order boots by wall clock | No promise may use one. |
| Order boots by a Lamport clock | A higher stamp does not prove a later record when the sender was out of contact. |
| Receivers wait a second for a merge | The wait adds up at each hop of a repair. |

A merge now lists earlier heads that are not predecessors, and travels ahead of its chain's first record. The receiver refuses that record while it lacks those heads,
and keeps no timer. A holder attaches the merge only if it can supply the heads itself, and never for clones, whose merges name each other. Repair from any one
holder therefore completes. My first test of the connected case passed on 0.3.0, because digests still named the sender's head; it needed 300 later records of another sender.

A remaining case: if the sender restarts again before it hears of its old heads, it no longer knows that its previous boot followed them.
