# An incident has the next holder's video

- **Found by:** The independent check of the fixes to exports (model-run), case `next-holder-video`.
- **Symptom:** After a swap, the export had the next holder's video, under their name.
- **Cause:** All video of the sender's device is selected.
- **Fix:** Another signed-in holder's video is left out like their speech, with an `omitted` row. `--device` includes it.
- **Cost:** That camera may still be at the scene, and only the command line can add it.
- **Test:** `EvidenceAttributionTest.incidentOmitsTheNextHoldersVideo`.
