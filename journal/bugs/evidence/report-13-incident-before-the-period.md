# A report with `--from` misses a silent guard whose emergency began earlier

- **Found by:** The independent test of the export fixes on real processes (model-run), case `report_period.py`.
- **Symptom:** A guard with an open emergency lost contact and filmed on. A report of a period that began after the alert listed no missing footage.
- **Cause:** The report looked for unreported footage only in the incidents that were raised in its period.
- **Fix:** It looks in every incident that lasts into the period.
- **Cost:** An emergency that nobody resolved lists its absent guard in the reports of later periods too.
- **Tests:** `ExportCompletenessTest.reportListsASilentGuardWhoseEmergencyBeganBeforeThePeriod`, and the control `reportOmitsASilentGuardWhoseIncidentEndedBeforeThePeriod`.
