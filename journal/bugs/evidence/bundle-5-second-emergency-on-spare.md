# bundle-5: A guard's next emergency on a spare did not end an incident

- **Found by:** The independent check of the fixes to the authority and to exports (model-run), case `second-emergency-on-spare`.
- **Symptom:** The first export had the second emergency's video.
- **Cause:** Only emergencies of the same device were compared.
- **Fix:** An exactly dated emergency of the same person counts too. A delayed one does not, because it may be the earlier of the two.
- **Cost:** None.
- **Test:** `EvidenceAttributionTest.authorsNextEmergencyOnASpareEndsAnIncident` and `authorsDelayedEarlierEmergencyOnAnotherDeviceEndsNoIncident`.
