# An incident has the next holder's video

- **Found by:** The independent check of the fixes to exports (model-run), case `next-holder-video`.
- **Symptom:** After a swap, the export had the next holder's video, under their name.
- **Cause:** All video of the sender's device is selected.
- **Fix:** Open. That camera may still be at the scene, and the wall's export has no option that would bring omitted video back.
- **Expected-failure test:** `EvidenceAttributionTest.incidentOmitsTheNextHoldersVideo`.
