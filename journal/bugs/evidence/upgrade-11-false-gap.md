# A false gap before an incident

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `false-unreachable-gap`.
- **Symptom:** 345 s with the camera off were marked `unreachable`.
- **Cause:** An old refusal was read, but not the clips that end it.
- **Fix:** An early refusal is skipped if the device has reported since. Undecodable frames, as at the start of what is read, are a gap only until their camera stops.
- **Cost:** None.
- **Test:** `ExportCompletenessTest.refusalOfAnEarlierUploadedFeedIsNoGap`.
