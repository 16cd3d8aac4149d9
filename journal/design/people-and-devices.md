# People are not devices

## Problem

In 0.3.0 a name and a zone belonged to a device and were looked up when a record was read. A new holder needed the authority key, a pool issue added 218 kB
to every bundle for each match, and a rename rewrote the past. A node also read its talkgroups once, from its bundle.

## Where a record's name comes from

| Option | Verdict |
|---|---|
| Put the roster version in the record, and keep the roster's history | Two bytes, but the history can never be compacted, and a reader that lacks that version shows a wrong name. |
| Refer to the sign-in record | The same for assignments, which are then kept as long as any export might need them. |
| **Sign the name, zone and staff ID into the record** | About 30 bytes. A reader needs nothing else. A modified device can lie about its holder, though not about its ID. |

Confirmations pay most: about 35 bytes for each guard instead of 5. I accepted that, because "who confirmed the evacuation" is what an inquiry asks.

## Where assignments live

My first idea was the alert log, which is already durable and ordered. I dropped it on paper: records expire after 24 hours and a suspension must not, and
each boot that signs a record leaves a watermark for ever, which is 96,000 of them after 40 matches. A last-writer-wins table with four slots for each device
is bounded by construction.

"The newest sign-in of a person wins" was not enough. If the spare is later given to somebody else, the sign-in on the dead handheld comes back. So the spare
signs a release for the old device's own slot.

Versions use the wall clock, raised above what the signer knows of that slot and person. A venue-wide hybrid clock would let one wrong clock raise all
versions, after which an offline spare always loses.

## Bounding the roster

The staff list stays in the venue updates, and the authority appends a checkpoint. A snapshot only in bundles would have cost no airtime, but a node that
keeps its first bundle would store and verify the whole season. The price of checkpoints is that a mean match publishes 111 kB where its changes are 56 kB.
Over 40 matches the bundle cycles between 333 and 558 kB (1.67 times), with a checkpoint every fifth match. The start time was at worst 1.23 times the first
(medians of three, 1,324 against 1,080 ms; wall-clock, load average about 50 on 32 cores).

## What the first measurement found

I expected sign-in floods to be the cost. They were not: four a second add 0.3 to 0.5 points of airtime. Three other things were, all in one room of 301
devices (`muster-roll-call`, simulated, seed 1), which is how pool handhelds are stored.

| | Before | After | Change |
|---|---|---|---|
| A staff list spreads | 62 s at 79% busy, for 300 people | 19 s at 5.6%, for 2,400 people | Every device downloaded it by unicast. Replies are now broadcast, early ones are buffered, and overhearing one postpones a request. |
| The last sign-in reaches everyone | 27.5 s, 1,793 repair rounds | 0.1 s, none | The digest was in every eighth beacon, and a crowd's beacons are seconds apart. It is now in the next two after a change, and replies are broadcast. The flood alone sufficed in the second run, so this row does not isolate the change. |
| Roll call timeouts in 60 s | 15,363, at 6.5% busy | 314, at 4.1% | Acknowledgements waited for a beacon that came after the sender's timeout. They now share a broadcast after 550 ms. |

Other link changes landed between the two runs. On `sector-field` the same list takes 15 s at 3.0%, where 300 people took 2 s at 52%. That slower spread has a
hazard: a node that is 100 updates ahead when a revocation changes its key is cut off until its neighbors catch up. `publish` therefore keeps to the mesh's rate.

Health in roll call (battery, version, disk) goes in every tenth report. It adds 14% to roll call's bytes on `sector-field`, and 0.01 points of airtime.

## Remembering a revocation on a full disk

A mirror of the update file fixes a flipped bit but not a full disk, and reserved space can be taken by another process. File names need no data block, and
a deletion needs nothing at all. So each epoch has two empty files, and a key change first deletes one of them. A node that finds the other alone knows
that a later key exists. It replaces its old key with one that only it has, which needed no change in the link layer: its unreadable datagrams already prompt
neighbors to offer updates.

Rejected: asking a screen whether the key is current. The revoked device may be that screen. An erased disk with an old bundle looks like a first boot, and
remains open.

## Not measured

The 3% bound of an assignment catch-up is computed. Hundreds of handhelds that are switched on late in one room, each lacking 2,400 assignments, were not simulated.
Nor was a staff list on all 2,462 devices: each simulated node then holds its own copy of the roster, and I stopped the run when it had filled an 8 GB heap.
