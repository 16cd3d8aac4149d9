# An earlier day's incident has the next day's video

- **Found by:** The independent check of the fixes to exports (model-run), case `next-event-alert`.
- **Symptom:** The export ran until its resolution reached a new recorder, 25 h late.
- **Cause:** An unmeasured resolution counts at its arrival.
- **Fix:** Open. Trusting the sender's clock would cut evidence after a step of that clock.
- **Expected-failure test:** `EvidenceDatingTest.incidentOfAnEarlierDayHasNoVideoOfTheDayOfItsArrival`.
