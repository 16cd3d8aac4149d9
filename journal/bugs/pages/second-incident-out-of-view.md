# A resolved alert pushed an unanswered emergency out of view

**Symptom.** At 1366 x 768, with two incidents and the detail open, the second one's Acknowledge button was scrolled away, while a resolved alert had a row below it.

**Cause.** The detail and the resolved alerts yielded their height only from three incidents on.

**Fix.** They yield from two.

**Test.** `CrushPageTest.shouldNotHideASecondIncidentBehindResolvedAlerts`.
