# The event report misses a guard who falls silent during an open emergency

- **Found by:** The independent test of the operator's tools on real processes (model-run).
- **Symptom:** A guard uploaded a clip after an emergency, lost contact and filmed on. The report listed no missing footage,
  while the export of that alert had a `pending` row.
- **Cause:** The report looked for unreported footage only at the instant of the alert, so any later report of the device cleared it.
  It also looked only at the sender, and not at the author's spare.
- **Fix:** It looks at each device that the author held, until 30 s after the incident's end, as an export does.
- **Not chosen:** Calling the export's `resolveIncident` for each alert takes quadratic time, and an event has up to 58,000 alerts.
- **Cost:** More handhelds are listed: a routine alert that nobody resolves counts for 10 minutes.
- **Tests:** `ExportCompletenessTest.reportListsAGuardWhoReportedAndThenFellSilentInAnOpenEmergency`,
  `reportListsTheSilentSpareOfAGuardWithAnOpenEmergency`, and the control `reportOmitsAGuardWhoReportedAfterTheIncidentAndThenFellSilent`.
