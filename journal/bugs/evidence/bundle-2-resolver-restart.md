# bundle-2: A resolver's restart cut the margin

- **Found by:** The independent check of the fixes to the authority and to exports (model-run), case `resolver-restart`.
- **Symptom:** A screen resolved an emergency out of contact and restarted. The export ended 4 s after the resolution, without a row. The fix of export-5 caused this.
- **Cause:** The 30 s were added to the resolution's earliest time whenever a restart or a clock step bounded it.
- **Fix:** After a clock step, the margin follows the latest time. After a restart, it follows the time by the resolver's measured clock. A margin after the restart itself was rejected: it would have the next day's video.
- **Cost:** A resolver whose clock also moves forward across that restart can still shorten the margin, but never the incident itself.
- **Test:** `EvidenceDatingTest.resolversRestartKeepsTheMargin` and `resolversClockStepKeepsTheMargin`.
