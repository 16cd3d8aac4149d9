# An alert over a day old was dated at its arrival

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `next-event-alert`.
- **Symptom:** A new recorder exported none of the incident's 90 frames.
- **Cause:** An age over 24 h was taken for a wrong clock.
- **Fix:** At a recording's start or a device's first contact, an age of up to a year is believed. An unmeasured resolution still counts at its arrival, so the export runs until then.
- **Cost:** Such an export can include the sender's later media.
- **Test:** `EvidenceDatingTest.newRecorderDatesTheAlertOfAnEarlierDay`.
