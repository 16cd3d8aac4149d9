# A screen's future date ends moves at the next change of handheld

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`screen-date-ahead`).

**Symptom.** A second screen had the next day's date for 8 s. A moved guard whose handheld was off then signed in on a spare, and lost the move.

**Cause.** Command's time is the latest of any screen, and never falls while a node runs. The earlier sign-in looked over 16 hours old.

**Fix.** A device that saw the earlier sign-in being made also measures its age, on both its monotonic and its wall clock. Comparing only the two handhelds' wall clocks would give last week's move to a spare with an old date.

**Still open.** A spare that booted after that sign-in has its own date, the sign-in's, and a later one from command. A spare whose clock stopped after last week's match has the same three, and must start a new shift. No rule on those inputs serves both.

**Test.** `ConcurrentRequestsTest.carriesAMoveToASpareAfterAScreenBrieflyHadAFutureDate`; the expected failure `carriesAMoveToARestartedSpareAfterAScreenBrieflyHadAFutureDate`.
