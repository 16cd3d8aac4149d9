# Receipts were forgotten at a restart

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `forgotten-receipts`.
- **Symptom:** A full store dropped new footage, and kept clips that a recorder had.
- **Cause:** Receipts were only in memory.
- **Fix:** A clip that awaits another recorder gets an empty file for each receipt.
- **Cost:** With two recorders, up to one more synced file for each clip.
- **Test:** `FootageRetentionTest.clipThatOneRecorderHasIsEvictedFirstAfterARestart`.
