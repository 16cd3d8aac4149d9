# ops-3: Archiving a segment hid a missing guard

- **Found by:** The independent check of the operator's tools (model-run), on node processes, case `archived-outage`.
- **Symptom:** After the oldest segment was moved away, the report of a later period listed nobody as missing, although a guard still was.
- **Cause:** An open outage was stored once, in the segment in which it began.
- **Fix:** Each new segment repeats the open outages.
- **Cost:** One record for each missing device in each 32 MiB.
- **Test:** `RecordingTest.openOutageOutlastsTheRemovalOfItsSegment`.
