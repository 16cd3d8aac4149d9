# page-1: a second emergency was dropped under "Delivered to command"

**Symptom.** With two screens, one of which resolved the first emergency inside a partition or just before a restart, a second hold
never became a record. The handheld showed the first alert's "Delivered to command", and then its "Resolved by".

**Cause.** The page held back a hold while an earlier emergency looked unanswered, and discarded it after 15 s in sync with *any*
screen. Being in sync with one screen proves nothing about another. This was the second failure of the design: the first version
discarded the hold at once (`handheld-1-repeated-hold.md`), and the second tried to prove that discarding was safe.

**Options.**

| Option | Result |
|---|---|
| Require contact with every screen before discarding | A handheld has no roll call, and a Resolve can still follow the hold by 2 s. Not built. |
| Send every hold, and group on display | Chosen. It deletes `repeated-hold.js` and the outbox's deferred state. A repeat costs one record. |

Grouping is now only presentation, so a mistake in it cannot lose a press. A hold takes 0.7 s, which bounds the rate, and the
node's emergency allowance is 100 records beside 1,000 routine ones.

**Tests.** `OwnEmergencyTest` has the partition and the restart with two screens. `PointerInputTest` asserted the old design (one
record for two holds), and now asserts two records, one row on each page, and one click that acknowledges both.
