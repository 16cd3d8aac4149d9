# A screen's future date ends moves at the next change of handheld

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`screen-date-ahead`).

**Symptom.** A second screen had the next day's date for 8 s. A moved guard whose handheld was off then signed in on a spare, and lost the move.

**Cause.** Command's time is the latest of any screen, and never falls while a node runs. The earlier sign-in looked over 16 hours old.

**Fix.** Open. Comparing the two handhelds' own wall clocks instead would give last week's move to a spare with an old date. A forward step to a wrong date looks the same as the correction of an old one.

**Test.** The expected failure `ConcurrentRequestsTest.carriesAMoveToASpareAfterAScreenBrieflyHadAFutureDate`.
