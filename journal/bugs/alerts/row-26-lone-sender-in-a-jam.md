# A lone sender in a jammed crowd asked for receipts too seldom

- **Found by:** A simulation seed of `regressions/chaos-7002090` (model-run).
- **Symptom:** An alert was saved after 5.3 s. Its sender had asked eight times, and had its receipts 7 ms after the last request.
- **Cause:** On a congested channel, only other senders' receipts shortened the wait of about 1 s between requests. This sender heard almost none. No suspension was involved, unlike in the [earlier trace](row-1-alert-deadline.md).
- **Fix:** After 2 s, a sender also asks every 200 to 400 ms if it sees no burst.
- **What is left:** Voice and its signals do not yield to an alert that only its sender holds. None of 30 seeds missed afterwards.
- **Test:** `SavingTest`, `BootingCrowdTest`.
