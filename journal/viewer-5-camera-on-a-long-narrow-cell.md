# Command gets no video over a 1 Mbps cell with a long round trip (viewer-5, open)

- **Found by:** The independent test of the clients on real processes (model-run), case `final-clients-5`.
- **Symptom:** A guard without a radio path raises an emergency, films and talks. Its uplink falls to 1 Mbps with a round trip of 160 to 200 ms.
  Speech arrives, but command gets 0 of 75 base frames in 10 s, for 40 s or more. Base layer and speech need half of the cell.
  Simulated on 6 seeds, the base share is 0.36 at 190 ms, 0.39 at 160 ms and 0.96 at 100 ms.
- **Cause** (inferred): On a long path, `VideoWindow` allows only 43 to 54 ms of queue. One frame takes 40 ms at 1 Mbps, so the window
  shrinks to under the base rate, and chunks miss their deadline in the guard's own queue.
- **Test:** `NarrowCellTest.losesABaseLayerThatFitsOnALongRoundTrip`, an expected failure.
