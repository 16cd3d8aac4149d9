# Pending clips vanished without a gap

- **Found by:** The independent test of recordings and exports (model-run), case `vanished-pending-clips`.
- **Symptom:** 152 of 170 frames were absent with "Gaps: 0. Pending: 0".
- **Cause:** Only the latest backlog was kept, and a loss showed only before a later clip.
- **Fix:** Each boot's reported extent is kept. What is neither uploaded nor pending in it is lost.
- **Cost:** None.
- **Test:** `ExportCompletenessTest.reportedClipsThatVanishAreLost`.
