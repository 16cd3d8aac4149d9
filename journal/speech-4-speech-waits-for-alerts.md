# Speech waits for each alert on a round trip of 300 ms (speech-4, open)

- **Found by:** Simulations for [media-4](media-4-handover-interrupts-feeds.md) (model-run).
- **Symptom:** A talker who sent 8 alerts in 18 s lost 14% of the speech on a cell of 20 Mbps. In the test's scenario, the share of speech
  is 0.74 with the alerts and 0.99 without, on 6 seeds.
- **Cause:** A round trip of 250 ms or more counts as choked, whatever the cell's rate. There, `UplinkPacer` holds all media for a round trip
  after each alert, so that no retry meets a queue. Held speech misses its deadline.
- **Test:** `HandoverTest.losesSpeechToAlertsOnAPathThatCountsAsChoked`, an expected failure.
