# Alerts are late soon after a power loss of every device (outage-1, open)

- **Found by:** The first run of the fault seeds 18000001 to 18000700 on b5065ea6 (model-run). Two failed, and both fail on 59151383 too.
- **Symptom:** In 18000594, a screen lacked an alert for 6.3 s after the power returned; two of the venue's cells have a delay of 250 ms and 300 ms of jitter. In 18000675, a device lacked one for 8.2 s, amid partitions and jamming, and the checker counted 2,514 misses.
- **Cause:** Not traced, so the two may differ. Both lack interface signals, as does the crisis below.
- **Earlier first runs:** 3 of 1,400 seeds from 15000001 failed on 524095a2 ([checker-1](checker-1-holds-after-boot-and-listing.md)), and 2 of 600 from 16000001 on fdcebc2e ([save-1](save-1-late-save-among-full-disks.md), [assignment-8](../staff/assignment-8-crash-during-a-sign-in.md)).
- **Test:** `AlertDeadlineKnownIssuesTest.missesTheDeadlineAfterAPowerLoss` is the expected failure, on each scenario's own seed.

## Crisis seed 37: the driver's queue (fixed)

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

### A measured delay instead of an assumed share

A second trace showed what those experiments had missed. On the field profile all broadcasts share one queue of 64 frames, so no access class overtakes. Contention shares the channel by frames, and device 13 drained 12 to 30 a second.
It filled its queue in the first 0.25 s, mostly with a keyframe, speech and claims. After media had stopped, alerts alone offered 2 to 5 s of airtime a second, which kept the queues full.
The neighbors' frames arrived 0.1 to 1 s late throughout, and their timestamps show that with no new message.

These ran on seed 37, cut to 14 s unless noted.

| Use of the neighbors' delay | Result |
|---|---|
| Space all classes by the square of the delay ([patch](outage-1-spacing.patch), for f71cda55) | 5 late saves in the whole run; none in a second history of 19 s |
| A window of 2 ms of airtime per delay, for each access class | Late saves; not traced |
| One such window for all classes, from which alerts are exempt | 1 late save on each of 2 seeds; the longest that completed took 5.7 and 4.9 s |
| **`DriverWindow`: 4 frames per delay, or 6 for alerts, and a mean that follows time** | None late; the longest took 3.0 and 2.7 s, and the queues had drained after 3.5 s |

The first three averaged the delay over frames. Device 13 receives the fewest, so it probably learned last. The last row changed the unit, the alerts' exemption and the mean together; they were not measured apart.
The window is open while the delay is under 20 ms, and on a driver that reports its queue. `chaos-920579` has no miss on seeds 920579, 1, 2 and 3, with the slowest alert after 3.1, 3.5, 2.7 and 3.4 s.

**Test:** `RadioPacerTest`.
