# A refusal's reason outlived its source

- **Found by:** The reproduction on node processes (`stale-no-airtime-reason`, `stale-not-publishing-reason`), model-run.
- **Symptom:** `no_airtime` stayed for 12 s after the camera's device died, and `not_publishing` for 4.4 s after the link was cut.
- **Cause:** A reason that the source had stated lasted until its stream or reply expired, and a refused viewer sent no probes. The end of a stream lasted 12 s in the same way.
- **Fix:** `RefusalProbe` confirms every such reason. After three unanswered probes, or four for `no_airtime`, the reason is `unreachable`. Only the reported reason changes, so an overloaded path gets no keyframe requests.
- **Other attempts:** Not built: more frequent announcements, each of which floods the venue. Announcements do not count as contact, because a piggybacked one can arrive seconds after its source has died.
- **Result:** In `regressions/stale-refusal`, `no_airtime` ends 1.7 to 4.1 s after the crash (median 2.6 s; simulated, seeds 1 to 40), where it took 11 to 14 s. The jam ends with the crash, and its detection lags by up to 2.5 s.
- **Cost:** One routed probe and reply a second for each neighborhood of refused viewers, unless previews arrive.
- **Tests:** `RefusalTest.notPublishingEndsWithinTwoSecondsOfACut`, `RefusalKnownIssuesTest.endsTheReasonNoAirtimeAfterTheCameraCrashes`.
