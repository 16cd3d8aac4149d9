# After a recorder's power loss, the report drops a guard's pending footage, or calls it lost

- **Found by:** The independent test of the fixes to the operator's tools on real processes (model-run), case `damage_hides_pending.py same` and `second`.
- **Symptom:** A guard filmed out of reach before the recorder tore a record. The report listed that footage only as lost, although it was on the device.
  It had no entry for a second emergency whose 120 frames were only on the device.
- **Cause:** A regression from the fix of report-17. The report took the damage's entry instead of the pending one, and then skipped the device's later incidents, which only a pending entry covers.
- **Fix:** The two entries are independent, as in an export. Each incident gets its own entry for damage, and overlapping ones are joined, because an incident can list one camera twice.
- **Not chosen:** Omitting the damage's entry if an outage spans the damage. The damaged records may have held the outage's end, so a real loss would have no entry.
- **Cost:** Footage can be listed both as pending and as "may be lost". The second entry stays after a complete upload (report-17).
- **Tests:** `UnreportedFootageTest.reportListsPendingFootageBesideAMissingSegment` and `reportListsPendingFootageOfAnIncidentAfterAMissingSegment`.
