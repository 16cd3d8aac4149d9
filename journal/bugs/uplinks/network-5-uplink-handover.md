# A longer round trip stopped video

- **Found by:** The independent test of the network (model-run), case `uplink-handover`.
- **Symptom:** 0.01 of base frames for 100 s, with `no_airtime`.
- **Cause:** The least round trip rose by only 100 us an update, so the new delay read as a queue.
- **Fix:** `RoundTripStep` resets both minimum filters once a delay has outlasted 3 s of backing off, or 20 s on a choked cell.
- **Cost:** Video still pauses for some seconds. Foreign traffic's standing queue is also taken for the path's delay.
- **Test:** `MediaRecoveryTest.shouldResumeVideoAfterTheIdleRoundTripRises`.
