# Revoking a device

## Problem

A revocation must give a new venue key to 2,460 devices, including those that are switched off, and interrupt none of them.

## Wrapping the key

| Option | Size of one revocation (computed) | |
|---|---|---|
| Wrap for each device's key-agreement key, as first designed | About 80 kB, or 60 datagrams | Every node must keep all of it for absent devices. |
| Logical key hierarchy | About 24 keys | Stateful: a device must replace its tree keys at each change. |
| Complete subtree | 16 keys, one datagram | Stateless. It grows to r log(N/r) keys with r revocations. |

I chose the complete subtree. It needs no key-agreement keys. Its costs are that a revoked ID can never be used again, and that the authority's
seed derives every key, which matters little because the authority can enroll any key anyway.

Because an update fits in one datagram and is signed by itself, enrollments, renames and permissions use the same numbered sequence. It spreads by
comparing a version in beacons, with no flood. In the simulated 2,462-device venue it took 0.6 s, since a node brings its next beacon forward.

## Switching

All figures are simulated.

Release 0.2.0 accepted a new key at once, sent with it after 10 s, and retired the old one after 25 s, because switching on receipt seemed to cut off each
neighbor for as long as it lags. The price was 10 s in which the revoked device read everything. The independent check saw that, and the test on
real interfaces had been changed to start after it.

Switching on receipt has a property that no timer gives: whoever can read a datagram holds the new key, and so forwards it under the new key. Content is
never re-sealed under the old one. The remaining work was to make the lag short and harmless. `match-night.yaml`, 2,462 devices, seed 1, revocation at
17.9 s; deliveries of the frames captured in the following second:

| Variant | Sends with the new key: p50 / max, ms | Voice frames | Video frames | Oldest voice / video, ms |
|---|---|---|---|---|
| No revocation, 0.2.0 | | 16,518 | 15,942 | 181 / 146 |
| 0.2.0 | 10,282 / 10,684 | 16,518 | 13,828 | 196 / 278 |
| No revocation, new build | | 16,518 | 16,998 | 212 / 184 |
| Switch at once; a lagging node asks | 374 / 1,082 | 16,497 | 12,261 | 378 / 644 |
| Also buffer the datagrams of the new epoch | 348 / 1,068 | 16,516 | 12,973 | 385 / 378 |
| Flood the update, without the buffer | 20 / 50 | 16,518 | 17,015 | 192 / 168 |
| Flood and buffer (chosen) | 20 / 66 | 16,518 | 16,738 | 213 / 173 |

I expected the buffer to matter most. It is the flood: with it only about 700 datagrams in the venue arrive before their key, and media repair hides
their loss. The buffer stays for the nodes that the flood misses, above all behind a cell, where asking takes a round trip and nothing repairs voice.
The old design also cost 13% of that second's video, probably because 2,400 nodes each fetched the update by unicast.

The flood is counter-based, with no relay set, because the revoked device may be a relay. Its first version waited up to 6 ms whatever the load.
Under 96% jamming (`overload.yaml` at 41.9 s, five seeds) the copies collided: 1,052 voice frames were played, against 2,060 without a revocation, and the
slowest device took 1.3 s. Dividing the wait by the free share of the channel gave 1,716 frames and 0.6 s. Under 90% jamming neither version lost voice.

The old key is now accepted for 3 s, not 25, which covers a choked cell's round trip and one retry. A peer that lags longer recovers as an absent one does.
The update is written at once, not after the 20 ms batch: storage keeps call order, so no restart finds a new alert on disk without the key that protects it.

## Absent devices

A device that missed the change needs a channel that works across epochs. Keeping every old venue key would do, but a device that was enrolled later
lacks them. A fixed recovery key is simpler. A revoked device has that key too, so it carries only signed updates. Encrypting each update under
the epoch that it belongs to would hide later roster changes from a revoked device; that is not done.

A restart during the change must not reopen the old key later, nor close it early. A marker file records the retirement.

## A voice gap that was not reproduced

With real processes, a talk that began 0.7 s after a revocation lost its first 1.18 s at three listeners beyond the revoked guard, once in six
revocations ([independent-check.md](independent-check.md)). My guess was that the guard stays a neighbor and a relay until its timeout. The simulator did not
confirm it, with a talk 0.3 s after revoking a forwarder: on a ring of 16 devices, five listeners played every frame in each of six seeds, and on
a grid of 8 by 2, all 2,175 frames were played for each of 12 revoked guards. Dropping a revoked neighbor at once was therefore not built; it is the first thing to try.

## An erased or rolled-back disk

Markers in the data directory cannot survive its loss, and a node cannot tell an empty disk from a first start, or an old one from a night switched off.

| Option | Verdict |
|---|---|
| Wait until a screen confirms the key | Stops an island's emergency after a battery swap, and a venue that starts before command. A revoked screen would confirm. |
| Wait until two neighbors confirm it | Stops two guards alone. One revoked device can send under two IDs. |
| Listen for a later epoch before sending | Needs a whole beacon interval, which is seconds in a crowd. |
| Broadcast the existing update request at boot | Each of 40 neighbors would answer with up to eight datagrams. |
| Broadcast only the epoch, and hold the venue key for 150 ms (chosen) | Three small broadcasts for each boot. It helps only with an informed device in reach. |
| A second copy of the updates beside the credentials (chosen) | Needs no neighbor. It does not help if the whole disk is restored. |

My first test of the boot check passed without it: on a loss-free link, the neighbors' answer to the first beacon beats the disk sync of an alert. With the informed neighbors
faded for 80 ms, the test fails without the check and passes with it.

The delay also shifted the seeds of `ReplicationTest`, and exposed a fault in alert repair: two partitions with a steady flow of alerts took over 5 s to merge on 15 of 30 seeds, and on 5 without the delay.
Never skipping two summaries in a row brought the worst to 3.0 s. Discounting a digest's named heads in both directions brought it to 1.15 s, with 103 summaries in `alert-storm.yaml` against 106.
