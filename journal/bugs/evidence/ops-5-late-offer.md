# ops-5: A delayed offer misdated footage

- **Found by:** The independent check of the operator's tools (model-run), on node processes, case `late-offer`, and first in a random load.
- **Symptom:** A cell delayed one offer by 7 s. The export had its clip 7 s late, and 45 frames twice. With 4 s and a restart of the recorder, it had a false `clock_step`, and the report moved earlier incidents by 4 s.
- **Cause:** A clip had the time of the offer that began its download, and a downtime was measured by those times. A live copy was accepted only within 5 s, while an uplink delivers datagrams of up to 8 s.
- **Fix:** The uptimes in a boot's backlogs measure each one's delay, and a matching live copy counts within 15 s. That alone left the false step if the late offer was the run's only backlog, so the recorder also requests one. Pausing the recorder did not reproduce the bug: a radio link drops datagrams that are over 1 s old.
- **Cost:** Two packets for each uploading device every 10 minutes. A delay that every backlog of a run shares cannot be measured.
- **Test:** `LateOfferTest`, `RecordingTest.requestsABacklogOnceForEachBootAndInterval`.
