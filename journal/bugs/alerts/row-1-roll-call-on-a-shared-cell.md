# A roll call through a shared choked cell took over 5 s (open)

- **Found by:** The fault seed 13000415 (model-run). It was not repeated on node processes.
- **Symptom:** 100 devices send an alert within 2.6 s, and some alerts take 5 to 8 s. Most seeds of `chaos-13000415` fail, before the changes to bridges (5 of 6) and after them (7 of 8).
- **Cause:** Groups along a single file share a cell of 268 kbps, as in [row 1](row-1-alert-deadline.md). Of four seeds, none fails with 100 times that rate. Four fail with 2% radio loss instead of 28%, four without suspensions, three without media, and one without the roll call.
- **Trace:** The relays queue the same records for each of six to nine bridges, of which several change each second. In the worst second that is 47 kB of floods, 28 kB of pushes, 23 kB of their repeats and 34 kB of link state, over all cells. The slow cell's downlink carries 100 kB a second.
- **Failed attempts,** on seeds 1 to 10, of which 7 failed with 620 late copies and saves: without the relays' floods during a storm, 8 failed with 407; without repeats, 7 failed with 1,004. Neither was kept.
- **Test:** `AlertDeadlineKnownIssuesTest`, as an expected failure.
