# A viewer's handover interrupts its feeds (open from 250 ms on)

- **Found by:** The independent test of the loss order's fixes (model-run), on node processes (`handover-feeds`, 2 of 2 runs).
- **Symptom:** A guard watches three feeds and hears speech on an unlimited cell, and its round trip rises from 20 to 200 ms. The feeds stop for about 6, 15 and 20 s, the last two with `no_airtime`. At a constant 200 ms, each feed took about 5 s to start.
- **Cause:** Three baselines each took the step for a queue for 3 s or more. Meanwhile `FeedShedder` refused feeds, and its holds outlasted the mistake. The slow start came from `VideoWindow`, which grew by only about a quarter in each long round trip.
- **Fix:** When the round trip jumps and stays level (`RoundTripJump`), the guard has both ends pause video. If it stays for 200 ms more, probes announce a new path, and both ends reset their baselines and undo their backoff and refusals. `FeedShedder` waits for that verdict. The window doubles while it is full and no queue shows.
- **Failed:** A first window that grows with the round trip cut an emergency's speech from 0.99 to 0.89 on a slow uplink with 180 ms. A jump with lost probes is not accepted, because a full buffer passed the test.
- **Cost:** Video pauses for about half a second. A queue that passes for a jump costs the same pause.

| Simulated, 10 seeds | Before | After |
|---|---|---|
| Base share, viewer's handover to 200 ms | 0.44 | 1.00 |
| ... to 50 ms | 0.57 | 1.00 |
| Base share, camera's handover to 200 ms | 0.72 | 1.00 |
| Longest join at a constant 200 ms | 8.0 s | 1.6 s |

On node processes, all 225 base frames of each feed arrived, with and without the handover.

- **Open:** A path of 250 ms or more counts as choked, and its delay is accepted only after 20 s, because a mistake would queue video ahead of alerts. At 300 ms the live share is 0.29, against 0.97 without a handover. Two fixes were tried and not kept, because they cost speech on a narrow cell or gained nothing.

| Simulated, 8 seeds, handover to 300 ms, one alert a second | Live share at 4 Mbps | Voice at 1 Mbps | Slowest alert at 1 Mbps |
|---|---|---|---|
| None | 0.29 | 0.984 | 0.24 s |
| A jump to up to 600 ms is accepted as a new path | 0.98 | 0.941 | 0.71 s |
| ... and `VideoWindow` applies there too | 0.35 | 0.973 | 0.43 s |

- **Also seen:** On such a path, voice waited for each alert ([speech-4](speech-4-speech-waits-for-alerts.md)). A talker who sent 8 alerts in 18 s of speech lost 14% of it, with or without video, on a cell of 20 Mbps.
- **Test:** `HandoverTest`, with an expected failure for 300 ms.
