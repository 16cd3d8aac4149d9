# A suspended node kept publishing (also staff-5)

Found by the independent tests of the pages (model-run).

**Symptom.** The wall showed a moving picture 40 s after the suspension.

**Cause.** Only a new `publish` was checked.

**Fix.** The sessions end the feed, refuse frames with `suspended`, and store no speech. An RTP input publishes again after a reinstatement.

**Test.** `ReinstatementTest.endsARunningFeedUntilItsClientPublishesAgain`.
