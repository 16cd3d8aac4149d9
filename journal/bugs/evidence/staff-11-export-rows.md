# No row for a silent speaker or a crash

- **Found by:** The independent test of the pages (model-run).
- **Symptom:** A screen that spoke during a recorder's downtime and went off had no warning, and a 4 s hole after a crash had "Gaps: 0".
- **Cause:** Only named devices were checked, and a camera's first frame excused any hole before it.
- **Fix:** Every device that fell silent in an emergency's period is pending; an export records devices that are 13 s overdue. A hole of under 10 minutes between two boots is a gap.
- **Cost:** More `pending` rows after devices are switched off.
- **Test:** `ExportCompletenessTest`.
