# Guards behind a relay that was off the LAN were out of contact

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `survey`.
- **Symptom:** Their alerts, pings and media crossed the bridges, but no screen got their reports.
- **Cause:** Reports followed only the command gradient, which ends at a relay without a screen.
- **Fix:** From its second report without a gradient, a device sends each as a routed packet (`ReportRouter`).
- **Other attempts:** Not built: flooding them, which would be a storm while all screens are down.
- **Cost:** One packet every 6 s from each such device. Not measured on a choked cell.
- **Test:** `PresenceServiceTest.shouldShowAGuardWhoseOnlyRelayIsOffTheLan`.
