# An earlier day's incident has the next day's video

- **Found by:** The independent check of the fixes to exports (model-run), case `next-event-alert`.
- **Symptom:** The export ran until its resolution reached a new recorder, 25 h late.
- **Cause:** An unmeasured resolution counts at its arrival.
- **Fix:** An export asks the sender of a delayed resolution for a clock report (export-6). That dates the resolution, or bounds it by its sender's restart. Trusting the sender's clock alone was rejected, because a step of that clock would cut evidence. If the resolver cannot be reached, the arrival is still the only sound bound.
- **Cost:** An export waits up to 6 s for an unreachable resolver.
- **Test:** `EvidenceDatingTest.incidentOfAnEarlierDayHasNoVideoOfTheDayOfItsArrival`. Its recording gained the resolver's report. Without that, it is the expected failure `incidentOfAnEarlierDayHasNoLaterVideoIfItsResolverIsUnreachable`.
