# Half a private call in an incident

- **Found by:** The independent test of the pages (model-run).
- **Symptom:** The export had the guard's half of a call, without notice.
- **Cause:** Every talkgroup of the sender was selected.
- **Fix:** `--alert` leaves calls out, also from the video's sound, with an `omitted` row.
- **Cost:** A call needs an export by `--device`.
- **Test:** `EvidenceAttributionTest.incidentOmitsItsSendersPrivateCallAndSaysSo`.
