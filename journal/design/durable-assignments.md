# Assignments across crashes, disk faults and absences

## Problem

Independent clients of 0.4.0's real processes found five faults. A SIGKILL at the reply undid 4 of 5 sign-outs and 5 of 5 suspensions. A talker forgot a
suspension after a full disk or one flipped bit, and gave that device its private key. A handheld that was suspended while away showed all 20 later alerts, in 8
of 8 trials. A later staff list revived ended sign-ins. A move was lost when the next holder of the same device was moved. The tests of all five fail
on 0.4.0.

## A snapshot that cannot be trusted

| Option | Verdict |
|---|---|
| Refuse a sign-out that cannot be stored | The guard then hands over a device that is still signed in. The action applies, and the reply says `durable: false`, as for pins. |
| A second copy in `updates_directory` (chosen) | Repairs a flipped bit and an erased data directory with no neighbor. Both copies are usually on one disk, so it does nothing for a full one. Only critical assignments are written twice. |
| Delete a marker before every write, and restore it after | A power loss of the whole venue during one suspension's flood would leave every node distrusting itself. |
| Delete a marker only after a write has failed (chosen) | A crash during the write is then the same as having been off, which the boot check covers. |
| Store a suspension as a file name (chosen) | 78 bytes are 156 hex digits. It saves the one assignment that may exist nowhere else: an isolated screen's. A sign-in does not fit. |

My first rule ended the distrust when any neighbor had the same table. That is the reported leak again: the neighbor can be the suspended device, which never heard
of its suspension. Only a screen's table now counts. The price is that a guard with a lost table cannot talk privately while command is out of reach. Screens would
wait for each other for ever, so they also accept 10 s of agreement with their neighbors. That is the remaining hole: a screen with both copies corrupt, and only
uninformed devices in reach.

A corrupt table does not lock the device, since that would block an isolated guard's emergency. A separate marker says whether it was suspended.

## A suspended device that returns

| Option | Verdict |
|---|---|
| Informed peers refuse to serve it | It overhears broadcast replies and floods, and an uninformed neighbor from the same partition serves it. |
| Hold alerts at each boot and new neighbor until the tables are equal | With four sign-ins a second nearly every boot is behind, and would pay three round trips. |
| Put the table's digest in the boot query | For the same reason, 40 neighbors would answer nearly every boot. |
| Ask only for suspensions and the device's own release in the boot query (chosen) | 6 to 20 more bytes in three existing datagrams. Nobody answers a device that missed neither. It does nothing for a partition. |
| A watermark of suspensions before each alert message (chosen) | About 9 bytes for each, and none in a venue that has never suspended a device. An uninformed forwarder passes on the watermark that it is waiting for. |
| The suspension in the next three beacons of each neighbor that hears the device (chosen) | No new frame. It bounds the public voice that the device plays, which has no watermark. |

The watermark is a sum, so it misses a suspension if the receiver's side of a partition has made more of its own. [Chaos](chaos-records.md) hit that, so it
now also names the sender's latest suspension. The
wait ends after 2 s, because a modified device could otherwise hide all alerts by announcing a sum that does not exist.

Boot answers use the recovery key, because a booting node accepts nothing else. A revoked screen has that key and its old signatures stay valid, so I apply the
answers only after the key check, and drop those of revoked signers.

## Sign-ins and the staff list

A sign-in named only the code's public key. Having the handheld sign itself out on a removal fails if it is off during both lists. Each staff entry now has the roster
version since which its ID has had that key, and a sign-in repeats it. Stored entries and sign-ins of 0.4.0 both read as version 0.

A slot for each moved person grows over a season, and pruning by age or by the roster would make nodes disagree and repair for ever. "The newest 4,096" depends only
on the set of assignments, so it converges.

## Leading zeros

Stripping zeros in the key derivation would have invalidated every stored key of a code with a leading zero. The handheld instead tries the code as entered, and then
without zeros.
