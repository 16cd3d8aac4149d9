# The alert log

## Problem

Each device must show a sender's alerts once each and in order, although the sender can lose its disk, return with an old one, or be cloned,
and although any write can be torn.

## Decisions

**One stream for each boot, joined by named heads.** A counter kept on disk is reused after a rollback. A timestamp fails when the clock steps. A
random boot ID needs no state, but gives no order between boots, so each record names the heads that its sender knows. Lateness then needs no
graph search: a record is late exactly if a local head of its sender remains that it does not name. The price is that the flag means
"concurrent", and can land on the branch that is really newer.

**Sync before the first transmission.** Flooding first would save 5 ms. But a sender that crashes in that time does not know of the alert, and
its next one could overtake it without any disk being lost. For the same reason a slow sync has no timeout. A *failed* write does release the
record: refusing an emergency because the disk is full is worse than a possible `late`, and a screen's receipt can still save it.

**A mirror file.** With one copy, a corrupt frame loses its position, and the refetched record reaches the client twice. Options considered:

| Option | Why not |
|---|---|
| Resynchronize after the bad frame | An alert's text can imitate a frame, and the lost index is still unknown. |
| Write each frame twice in one append | Both copies share a sector. |
| Keep a separate index of IDs | Needs placeholders, and readers that block until a refetch. |

The mirror doubles the disk use, is written a second later and off the latency path, and needs no code beyond merging by index.

**Cursors name the boot that assigned the index.** An index alone would skip entries after a rollback. An index with the record's ID can match by
coincidence when the records before it differ.

**Hash chain.** An Ed25519 verification takes about 150 µs on a lean JVM, so 10,000 take 1.5 s of a 5 s budget, and more on a
handheld. With 16 bytes of hash in each record, one verification covers a datagram's run of one stream. The hash includes the previous signature, or
a forwarder could corrupt signatures that are not checked. It gains nothing when every record has a different sender. I did not time the
alternative. A real process caught up on 10,000 alerts in 2.8 s of wall-clock time on a heavily shared machine.

**The signature cache belongs to the roster.** My first cache was on the signed object. That would not have worked: each of a flood's hundreds of
transmissions is parsed into a new object. Simulated nodes share one roster, so a small direct-mapped cache there verifies each record once.

**Only screens expire records, for each stream.** The first design had one watermark for each sender. Random boot IDs have no order, and a watermark
by time or depth would block the new alerts of a sender whose clock or disk went back. Letting the sender sign would let a guard withdraw
evidence, and a lost handheld would never sign. Watermarks are ordinary records in a stream of their own, so repair needed no new message.
They accumulate, which is acceptable for a season; replacing old ones with a signed snapshot is the next step.
