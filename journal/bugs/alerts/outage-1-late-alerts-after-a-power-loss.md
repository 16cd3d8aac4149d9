# Alerts are late soon after a power loss of every device (outage-1, open)

- **Found by:** The first run of the fault seeds 18000001 to 18000700 on b5065ea6 (model-run). Two failed, and both fail on 59151383 too.
- **Symptom:** In 18000594, a screen lacked an alert for 6.3 s after the power returned; two of the venue's cells have a delay of 250 ms and 300 ms of jitter. In 18000675, a device lacked one for 8.2 s, amid partitions and jamming, and the checker counted 2,514 misses.
- **Cause:** Not traced, so the two may differ. Both lack interface signals, as does the crisis below.
- **Earlier first runs:** 3 of 1,400 seeds from 15000001 failed on 524095a2 ([checker-1](checker-1-holds-after-boot-and-listing.md)), and 2 of 600 from 16000001 on fdcebc2e ([save-1](save-1-late-save-among-full-disks.md), [assignment-8](../staff/assignment-8-crash-during-a-sign-in.md)).
- **Test:** `AlertDeadlineKnownIssuesTest.missesTheDeadlineAfterAPowerLoss` is the expected failure, on each scenario's own seed.

## Crisis seed 37: the driver's queue

`chaos --kind crisis --profile field --seed 37 --seeds 1` saves three emergencies late on 3db86f04, the last after 12.2 s. All figures are simulated, from one run each.

**Trace.** The three senders stand at the end of a wall, between two crowds, and the driver reports no queue length. Device 13 published its record after 0.3 s
and repeated it every few hundred milliseconds, but a neighbor 0.7 m away got it after 8 s. The few digests that arrived from it were seconds old.
`RadioPacer` assumes that a node gets at least 0.4 of what foreign traffic leaves. Among 60 talkers it gets far less, so the driver's queues hold seconds of frames ahead of each alert.
A first guess, that the record was held for a heads reply, was wrong.

| Experiment | Longest save | Verdict |
|---|---|---|
| The same night with interface signals, as a diagnosis | 1.6 s | Supports the cause |
| Overdue receipt requests in the highest access class | Over 10 s | No gain |
| Emergency speech yields in a collapse too | Over 10 s | No gain, also together with the above |
| Assume two equal shares of a collapsed channel | 10.4 s | A collapse is detected after the queues have filled |
| Two shares, from the first saturated sample | 7.1 s | |
| One share | 2.6 s | Also raises the voice share, but `chaos-920579` has 127 misses instead of 0 |
| One share, except under a jam: [the patch](outage-1-drain-share.patch), for 49c962dd | 4.3 s | `chaos-920579` has 90, 107, 26 and 0 misses on four seeds, against 3, 46, 0 and 21 |

The patch is not applied: it has no paired nights, and its comparison precedes the fix of [signals in a jam](signals-in-a-jam.md).
A measured delay would be better than an assumed share, since the neighbors see how old a node's datagrams are.
