# archive-4: The report overlooked a spare's freezes, and its picture of a routine alert

- **Found by:** The independent check of the fixes to exports and reports (model-run), on node processes, case `spare-report` (also ROUTINE=1).
- **Symptom:** An incident's frozen time was 0 although its guard's spare froze for 2 s. A routine alert had "no camera seen" while its export had the spare's video.
- **Cause:** Freezes counted only on the device of the first picture, and only emergencies followed their author.
- **Fix:** Freezes count on each device while the author holds it, and overlapping ones once. A routine alert follows its author, until their next alert on any device.
- **Cost:** None.
- **Test:** `SpareReportTest`.
