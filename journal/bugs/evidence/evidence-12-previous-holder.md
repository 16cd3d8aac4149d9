# Missing footage named the previous holder

- **Found by:** The independent test of recordings and exports (model-run), case `report-previous-holder`.
- **Symptom:** Bob's pending clips were listed under Alice.
- **Cause:** Holders were known only from live media and alerts.
- **Fix:** The recorder stores each change of holder that it sees, and readers also use the clips' holders.
- **Cost:** One small record for each change.
- **Test:** `EvidenceAttributionTest.missingFootageNamesTheHolderOfTheClipsBeforeIt`.
