# A reply's arrival was reported as its time

- **Found by:** The independent test of recordings and exports (model-run), case `report-reply-time`.
- **Symptom:** 31.2 s with no uncertainty, for an acknowledgement after 2 s.
- **Cause:** Only the alert's uncertainty was reported.
- **Fix:** Each reply has its own, the incident's covers them, and the page and the totals mark upper bounds.
- **Cost:** None.
- **Test:** `EvidenceDatingTest.replyDuringTheRecordersDowntimeIsAnUpperBound`.
