# Footage was deleted before the second recorder had it

- **Found by:** The independent test of the documented limits (model-run), case `footage-deleted-before-second-recorder`.
- **Symptom:** The second recorder exported 0 of 121 frames.
- **Cause:** Known recorders were only in memory.
- **Fix:** Screens, and devices with clips, keep an empty file for each awaited recorder. The simulator's `footage_lost` lost its exemption for restarts.
- **Cost:** The hour of waiting starts again at each restart.
- **Test:** `FootageRetentionTest`.
