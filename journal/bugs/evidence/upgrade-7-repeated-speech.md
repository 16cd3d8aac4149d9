# Speech twice after a restart with another clock

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `restart-duplicates-speech`.
- **Symptom:** All 150 frames were exported twice.
- **Cause:** Voice never dated an inexact clip.
- **Fix:** It does, with the check of [upgrade-6](upgrade-6-equal-frame.md). Frames of 16 bytes or less, which may be silence, count only within 5 s of the estimate.
- **Cost:** None.
- **Test:** `EvidenceDatingTest.speechIsExportedOnceAfterARestartWithAnotherClock`.
