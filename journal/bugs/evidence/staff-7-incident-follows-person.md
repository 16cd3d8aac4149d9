# An incident followed the device

- **Found by:** The independent test of the pages (model-run).
- **Symptom:** After a swap, the export lacked the guard's media and had the next holder's.
- **Cause:** Only the alert's device was selected.
- **Fix:** The selection follows the author's staff ID. Another holder's speech outside the channel is omitted with a row. The sender's video stays, because that camera may still be at the scene.
- **Cost:** Such an export asks and indexes twice.
- **Test:** `EvidenceAttributionTest.incidentFollowsItsAuthorToAnotherDevice`.
