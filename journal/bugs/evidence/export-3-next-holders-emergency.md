# The next holder's emergency ended another guard's incident

- **Found by:** The independent check of the fixes to exports (model-run), case `next-holder-emergency`.
- **Symptom:** A guard with an open emergency moved to a spare. The export silently lacked all their video after the next holder of the first handheld raised an emergency.
- **Cause:** An unresolved emergency ended at its device's next one, whoever raised that.
- **Fix:** Only the same person's next emergency ends that of a signed-in author.
- **Cost:** None.
- **Test:** `EvidenceAttributionTest.nextHoldersEmergencyDoesNotEndAnIncident`.
