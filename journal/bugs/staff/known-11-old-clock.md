# An old date undid later requests

Found by the independent reproduction of recorded limits (model-run), on node processes (`old-clock-ends-later-sign-in`, `old-clock-undoes-suspension-and-pin`).

**Symptom.** A sign-in, suspension or pin on a device that was a week behind lost to an earlier request.

**Cause.** The version was the device's wall clock.

**Fix.** Digests and pin lists carry command's time, and a device signs its requests again at that time minus their monotonic age. Letting a suspension or pin always win would have broken the rule that the later change wins.

I first corrected only at the first reading. The model test failed 16 of 300 seeds, mostly because that reading came from a screen with an old date. Every advance counts, for requests of the last 10 minutes.

Still open: a request has no monotonic age after a restart. An old date with a recent request then looks the same as a clock that stopped after an old request, so no rule orders both correctly. Only a suspension is repeated there. A handheld whose clock is ahead is not corrected: it cannot tell its own fast clock from screens with an old date, and a version can only rise.

A later attempt dated each request by command's time alone once there is a reading. It fixed a fast handheld that is in contact. With a screen a week behind, it let an isolated handheld's earlier sign-in beat a later one, which the present rule orders correctly. Both handhelds see a clock that is ahead of command's, so a rule can serve only one of them.

**Test.** `AssignmentModelTest`, `PinsTest.laterChangesWinWhenOneScreenHasAnOldDate`; the expected failures `ConcurrentRequestsTest.keepsTheSignInOfASpareThatRestartedWithAnOldDate` and `keepsTheSignInOfASpareThatFollowedOneWithAFastClock`.
