# Alerts are late soon after a power loss of every device (outage-1, open)

- **Found by:** The first run of the fault seeds 18000001 to 18000700 on b5065ea6 (model-run). Two failed, and both fail on 59151383 too.
- **Symptom:** In 18000594, a screen lacked an alert for 6.3 s after the power returned; two of the venue's cells have a delay of 250 ms and 300 ms of jitter. In 18000675, a device lacked one for 8.2 s, amid partitions and jamming, and the checker counted 2,514 misses.
- **Cause:** Not traced, so the two may differ. No fix was attempted.
- **Earlier first runs:** 3 of 1,400 seeds from 15000001 failed on 524095a2 ([checker-1](checker-1-holds-after-boot-and-listing.md)), and 2 of 600 from 16000001 on fdcebc2e ([save-1](save-1-late-save-among-full-disks.md), [assignment-8](../staff/assignment-8-crash-during-a-sign-in.md)).
- **Test:** `AlertDeadlineKnownIssuesTest.missesTheDeadlineAfterAPowerLoss` is the expected failure, on each scenario's own seed.
