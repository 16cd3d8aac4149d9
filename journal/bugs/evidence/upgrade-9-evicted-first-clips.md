# Evicted clips were dated by a guess

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `evicted-first-clips`.
- **Symptom:** An incident lacked all 60 frames, and its gap was 50 s late.
- **Cause:** Missing first clips were placed directly before the first uploaded one.
- **Fix:** The backlog gives the period of dropped clips. Without that, the gap starts at the last report before them.
- **Cost:** Up to four more ranges in a backlog.
- **Test:** `BacklogExportTest.bootThatWasEvictedWholeIsAGap`.
