# A read error at one start dropped synced alerts

**Found by:** independent test of durable state (model-run).

**Symptom:** Three durable alerts were `not_found` although both copies were intact (`read-error-at-start`).

**Cause:** The boot assigned their indexes again, and the next start let the later file win.

**Fix:** An exclusion frame records what a boot could not read, and `SegmentRecovery` imports those records under new indexes. That passed
the case, but a new random test still lost alerts on 96 of 300 seeds: readable successors of unread records, in segments and in the reserve,
were dropped as obsolete. They are kept and imported too, and all 300 pass.

**Cost:** Clients may read alerts again after such a start, as after a rollback.

**Tests:** `DiskFaultTest.deliversTheAlertsOfFilesThatOneStartCouldNotRead`, `RandomDiskFaultTest` (`-Dseeds=300`).
