# Each keyframe suspended a feed on a 2 Mbps cell

- **Found by:** The independent check of a recorded load (model-run), case `cell-keyframe`.
- **Symptom:** 0.01 of the base layer, with `no_airtime`.
- **Cause:** The keyframe's queue cut the rate, and started a hold-down whose 500 ms also read as a queue.
- **Fix:** On an only path the grant ignores the hold-down, and a queue for its first 1.2 s.
- **Cost:** That rate reacts up to 1.2 s later. The pacer still holds video at once.
- **Test:** `MediaRecoveryTest.shouldKeepAFeedWhoseKeyframesQueueBrieflyOnItsOnlyUplink`.
