# bundle-4: An open incident had its device's next emergency

- **Found by:** The independent check of the fixes to the authority and to exports (model-run), case `next-emergency-of-device`.
- **Symptom:** The export had the channel of every later emergency of that handheld, and the video of holders who were not signed in. The fix of export-3 caused this.
- **Cause:** Another holder's emergency ended nothing, although the camera and the channel belong to the device.
- **Fix:** From that emergency on, only the author's media is selected. The rest has `omitted` rows.
- **Cost:** Replies to the first author on the shared channel are in the later incident's export.
- **Test:** `EvidenceAttributionTest.incidentOmitsTheMediaOfTheNextHoldersEmergency`.
