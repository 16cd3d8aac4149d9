# The event report denied footage that it held (report-8)

- **Found by** the independent test of the operator's tools on node processes (model-run).
- **Symptom.** Out of reach, a guard raised an emergency, filmed, and raised another. After a clock step, the report gave the first "no camera seen", while its export had every frame.
- **Cause.** The report ended an unresolved incident at the earliest possible time of the next, which preceded the footage.
- **Fix.** It ends at the latest possible time, as in the export and as for a resolution.
- **Cost.** Footage between the two times counts for both incidents.
- **Test.** `EvidenceDatingTest.footageCountsForAnIncidentUntilTheLatestTimeOfTheNext`.
