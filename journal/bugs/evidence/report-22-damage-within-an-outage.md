# Footage is marked "may be lost" although its device was out of contact throughout the damage (open)

- **Found by:** The independent test of the fixes to the operator's tools on real processes (model-run), case `damage_hides_pending.py`.
- **Symptom:** After a recorder tore a record, the report and the export mark the incident of a guard who was out of reach before, during and after it. The mark stays after a complete upload.
- **Cause:** The fix of report-17 asks whether the device had reported before the damage, and not whether it could upload during it.
- **Open:** Skipping damage within an outage was analyzed and not built. The index joins two outages if the damaged records held the return between them, so a real loss would have no row.
  A fix needs each contact record's own start, and proof that the restarted recorder's contact table was current.
- **Test:** The expected failure `UnreportedFootageTest.ignoresAMissingSegmentThatLiesWithinTheDevicesOutage`.
