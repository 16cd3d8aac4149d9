# The report clears an emergency's sender that never offered its footage

- **Found by:** The independent test of the operator's tools on real processes (model-run), case `intermittent.py`.
- **Symptom:** A handheld with coverage for 8 s of every 16 s stayed in roll call and missed the recorder's announcements. The report listed none of its footage as pending.
- **Cause:** A regression from the fix of report-12, which took 40 s in roll call as proof of an offer.
- **Fix:** That shortcut also needs a backlog since the emergency began, which shows that the device knew of the recorder.
- **Cost:** A sender that filmed nothing, and is switched off within 5 minutes, is listed as pending again. One that reports during the emergency and then misses announcements for over 64 s is still cleared.
- **Test:** `UnreportedFootageTest.reportListsASenderThatStayedInRollCallAndNeverSentABacklog`.
