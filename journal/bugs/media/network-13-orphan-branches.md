# Requests for a dead stream circled forever

- **Found by:** The independent test of the network (model-run), case `orphan-branches`.
- **Symptom:** 45 requests a second without any viewer.
- **Cause:** Each request recreated the stream, even at its restarted source, and renewed a lease.
- **Fix:** For a stream without a sign of life, a node ignores a request that has looped or that names its own device as the source.
- **Cost:** None.
- **Test:** `MediaRecoveryTest.shouldStopRequestingTheStreamsOfAnEarlierBoot`.
