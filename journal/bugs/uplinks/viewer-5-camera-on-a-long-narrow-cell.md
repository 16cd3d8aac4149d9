# Command gets no video over a 1 Mbps cell with a long round trip (viewer-5)

- **Found by:** The independent test of the clients on real processes (model-run).
- **Symptom:** A guard without a radio path raises an emergency, films and talks. Its uplink falls to 1 Mbps with a round trip of 160 to 200 ms.
  Speech arrives, but command gets 0 of 75 base frames in 10 s, for 40 s or more. Base layer and speech need half of the cell.
- **Cause:** `VideoWindow` let a whole window leave as one burst. A long path allows 43 ms of queue, which 5.4 kB cause at 1 Mbps. So the window
  met a queue of its own and shrank to about 7 kB, or 240 kbps. Chunks then missed their deadline in the guard's send queue.
- **Fix:** A guard paces windowed video at 1.5 times the window's rate. Its full window grows by an eighth, as a relay's does.
  Neither that growth nor slow start applies for 2 s after a queue. A relay's window is unchanged.

| Simulated, 12 to 20 paired seeds | Before | After |
|---|---|---|
| Base share in the test's scenario | 0.41 | 0.93 |
| Base share on 54 cells (300 to 1,000 kbps, 40 to 230 ms) | 0.48 | 0.63 |
| Speech on those cells | 0.973 | 0.978 |
| Speech in `shallow-cell-buffer` (cells-2) | 0.931 | 0.942 |

On node processes, 74 to 76 base frames arrived in each 10 s from 10 s after the change, in one run each at 160 ms, 190 ms and a steady 190 ms.

- **Failed** (4 to 6 seeds each):
  - Growth alone gave a base share of 0.48.
  - Tolerating a brief queue of 130 ms gave 0.87, but cost up to 6 points of speech behind a shallow buffer.
  - Pacing alone cost 2 points of speech behind a deep buffer, because slow start kept doubling a window that showed no queue.
  - Ending slow start at the first queue cut the base share from 0.83 to 0.27 on a path of 230 ms that recovers.
- **Cost:** On 11 of the 54 cells, speech fell by 0.1 to 0.5 points. On a long path that recovers from a shortage, the base share fell by up to 0.07,
  and as much at 450 kbps and 40 ms. In the overloaded `weak-cell-admission` (row-5), it fell from 0.60 to 0.57 on 12 seeds.
  A handover can still cost the first seconds (34 of 75 frames in the first 10 s at 190 ms).
- **Test:** `NarrowCellTest.keepsABaseLayerThatFitsOnALongRoundTrip`.
