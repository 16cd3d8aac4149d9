# A start that could not read the reserve never read it

**Found by:** independent test of the core by its record of requests (model-run), from reading the source.

**Symptom:** A guard with a full disk raised an emergency out of reach, and the next start had read errors for 2 s (`unreadable-reserve`). The emergency
did not reach command before a further restart. Its status was `not_found`, and the node was current and reported no `disk_error`.

**Cause:** `ReserveWriter` gave up the reserve for the whole boot after one failed read. That boot also had no reserve for its own records.

**Fix:** `SegmentRecovery` retries the read, and imports the frames as it does a segment's. The readable segments go first, because an outdated
reserve can have an emergency that they resolve. The frames stay in the reserve until the next start.

**Tests:** `ReserveTest.importsAReserveThatTheStartCouldNotRead`, `ReserveTest.keepsImportedAndNewAlertsInTheReserveWhileTheDiskStaysFull`.
