# archive-5: A delay that outlasted an upload dated its clip late

- **Found by:** The independent check of the fixes to exports and reports (model-run), on node processes, case `shared-delay`.
- **Symptom:** A cell delayed the uplink by 1.3 s during an upload, and then recovered. The whole recording's export had the clip 1.3 s late, and one with `--device` had it right.
- **Cause:** The recorder asked once for a backlog, which had the same delay.
- **Fix:** It repeats a request that takes over 0.5 s, after 15 s, and then 1, 4 and 16 minutes.
- **Cost:** Up to four more requests for such a device, at most two a second in all.
- **Second fix:** If the device restarted before any prompt backlog and no frame arrived live, the late time was still presented as exact. The earlier belief that no record measures this delay was wrong: a backlog that no longer lists a clip was sent after that clip's receipt, so the recording already has a round trip. Such footage now has an interval, an `inexact_time` row, and every frame that may lie in a selection. Within the interval, the device's wall clock gives the time.
- **Measured:** On node processes, with a lasting uplink delay of 1.3 s, the clip was 1.308 s late before, and is within 1 ms now. A prompt device whose clock is 2 s slow is within 20 ms, without a row.
- **Limit of any fix:** A round trip cannot tell a slow uplink from a slow downlink, so with a wrong wall clock only the interval is certain.
- **Cost of the second fix:** Such an export can have up to a round trip of further frames, or 15 s if no backlog followed a receipt.
- **Test:** `RecordingTest.repeatsTheRequestUntilAnAnswerIsPrompt`. `LateOfferTest.datesAClipWhoseBootSentNoPromptBacklog` and `sharedDelayIsAnIntervalThatEverySelectionCovers` cover the second fix.
