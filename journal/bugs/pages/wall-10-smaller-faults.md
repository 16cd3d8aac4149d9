# Three false claims after an outage

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** Healthy guards were "out of contact"; a discarded order sounded with nothing to read; "Resolved by" changed.
- **Cause.** The screen's downtime counted as the guards' silence; only a render marked an order as shown; a queued response was backdated.
- **Fix.** "Last heard" for 15 s after an outage; the alarm marks its orders; the wall's responses are dated when stored. Screens that both resolve during a partition still converge on the earlier name. A camera that was once listed late was not investigated.
- **Test.** `WallFaultTest`.
