# A responder who went down did not hear their own responders

- **Found by** an independent test of the pages on the demo's node processes (model-run).
- **Symptom.** A guard answered a dispatch, fell, and raised a man-down emergency in another incident. Their page said that a neighbor was on the way. That neighbor's speech on the responders' talkgroup reached the wall, but not the guard.
- **Cause.** A page has one responders' talkgroup, and ranked the answered incidents above the guard's own emergency.
- **Fix.** The own emergency comes first. Hearing every incident's talkgroup was rejected: both are shown as "responders", and a reply could go to the wrong one.
- **Test.** `IncidentTest.shouldLetAResponderInTroubleHearTheirOwnResponders`.
