# archive-5: A delay that outlasted an upload dated its clip late

- **Found by:** The independent check of the fixes to exports and reports (model-run), on node processes, case `shared-delay`.
- **Symptom:** A cell delayed the uplink by 1.3 s during an upload, and then recovered. The whole recording's export had the clip 1.3 s late, and one with `--device` had it right.
- **Cause:** The recorder asked once for a backlog, which had the same delay.
- **Fix:** It repeats a request that takes over 0.5 s, after 15 s, and then 1, 4 and 16 minutes.
- **Cost:** Up to four more requests for such a device, at most two a second in all. If the device restarts before any prompt backlog and no frame arrived live, the delay remains: no record measures it.
- **Test:** `RecordingTest.repeatsTheRequestUntilAnAnswerIsPrompt`. That remainder is the expected failure `LateOfferTest.datesAClipWhoseBootSentNoPromptBacklog`.
