# Late saves among full disks (partly open)

- **Found by:** The fault seed 16000411 (model-run). Figures are simulated.
- **Symptom:** In a roll call, 70 guards far from command had full disks. Guard 101, whose own disk worked, saved after 7.8 s, and guard 137 after 5.2 s.
- **Cause for 101:** It had just restarted, and no witness in reach could write. Its catch-up counted as a storm, which defers the query to a screen by 2.5 to 5 s. It then had no route for over 5 s, and only a sender with a full disk flooded its query.
- **Fix:** After 2 s without enough witnesses, on a channel that is neither contended nor saturated, a sender asks a screen as one with a full disk does.
- **Failed attempt:** Only ending the deferral changed nothing, because the route was missing.
- **Result:** The seed passes. With only its roll call, full disks and restart, guard 101 was late on the seeds 4, 5 and 24, and is on none of 4 to 30.
- **Cost:** Such a sender floods up to 10 queries for each new alert, also on an island without a screen.
- **Still open:** The senders with full disks, like 137, can still be late, although they already flood their queries. The loss of those floods or their receipts was not traced.
  With four alerts for each guard (`chaos-16000411`), 3 of 9 seeds miss, before and after the fix.
- **Tests:** `SavingTest.asksCommandInAStormOnceNoWitnessHasAnsweredForTwoSeconds`; the expected failure is in `AlertDeadlineKnownIssuesTest`.
