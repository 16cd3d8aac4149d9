# Jitter on an idle cell stops video beside speech (viewer-6, open)

- **Found by:** The independent test of the clients on real processes (model-run).
- **Symptom:** A guard has only an idle cell of 20 Mbps, with a round trip of 150 ms and up to 40 ms of jitter each way. It raises an emergency,
  films and talks. Command gets 16 to 163 of 375 base frames in 10 runs. A guard who watches and listens at 100 ms gets 1 and 122.
  All frames arrive without the speech.
- **Cause:** `VideoWindow` allows only 43 to 60 ms above a long path's least delay, and grows only within 32 ms of it. Jitter alone exceeds both.
- **Test:** `JitteryCellTest`, an expected failure for each direction.
