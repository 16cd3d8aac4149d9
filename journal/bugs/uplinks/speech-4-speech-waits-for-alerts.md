# Speech waits for each alert on a round trip of 300 ms (speech-4)

- **Found by:** Simulations for [media-4](media-4-handover-interrupts-feeds.md) (model-run).
- **Symptom:** A talker who sent 8 alerts in 18 s lost 14% of the speech on a cell of 20 Mbps. In the test's scenario, the share of speech
  is 0.74 with the alerts and 0.99 without, on 6 seeds.
- **Cause:** A round trip of 250 ms or more counts as choked, whatever the cell's rate. There, `UplinkPacer` held all media for a round trip
  after each alert, so that no retry meets a queue. Held speech missed its deadline.
- **Fix:** An alert datagram holds media only from a round trip of 400 ms, at which no speech is in time even without alerts.
  A repair of alerts and an alert storm still hold media on every choked path.

| Simulated, 30 paired seeds, 300 ms | Speech before | After | Mean slowest alert before | After |
|---|---|---|---|---|
| The test's scenario | 0.74 | 0.99 | 0.19 s | 0.20 s |
| The same after a handover from 20 ms | 0.82 | 1.00 | 0.20 s | 0.20 s |
| 1 Mbps, 5% loss, with video | 0.52 | 0.91 | 0.23 s | 0.22 s |
| 256 kbps, 5% loss, with video | 0.22 | 0.40 | 1.41 s | 1.23 s |
| 500 kbps, 20% loss, with video and 40 alerts | 0.06 | 0.42 | 1.21 s | 1.35 s |

- **Failed:** Holding media only while the round trip is 30 ms above its minimum did nothing after a handover, because the minimum was the old path's.
- **Cost:** On a narrow, lossy cell, the slowest of many alerts took up to 0.14 s longer on average. The slowest of all runs took 3.3 s, against 3.5 s.
  The fix was not run on node processes.
- **Test:** `HandoverTest.keepsSpeechBesideAlertsOnAPathThatCountsAsChoked`.
