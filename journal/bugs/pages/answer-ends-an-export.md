# "On my way" ended the export of the responder's own emergency

**Symptom.** A guard with an open emergency answered a neighbor's. The export of their own then stopped at the answer, without a gap row.

**Cause.** An export ends at its sender's next emergency, which was any record with the emergency flag. Answers carry that flag for their priority, and so does the cancellation of another hold.

**Fix.** `RecordedAlert.isEmergencyAlert` also requires the kind `alert`.

**Test.** `IncidentEvidenceTest.answerOfTheSenderDoesNotEndTheExportOfTheirEmergency`. The earlier test's answer lacked the flag that the page sets.
