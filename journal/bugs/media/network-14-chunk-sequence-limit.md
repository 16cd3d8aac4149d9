# A feed died after 2^27 chunks

- **Found by:** The independent test of the network (model-run), case `chunk-sequence-limit`, which takes 25 minutes and was not rerun.
- **Symptom:** No frames, and rising `malformed_drops`.
- **Cause:** The source counted past the limit of the decoders.
- **Fix:** The camera opens a new stream just before the limit.
- **Cost:** One keyframe and a new rank, about once a month.
- **Test:** `MediaRecoveryTest.shouldContinueAFeedPastTheLastChunkSequence`.
