# Jitter on an idle cell stops video beside speech (viewer-6)

- **Found by:** The independent test of the clients on real processes (model-run).
- **Symptom:** A guard has only an idle cell of 20 Mbps, with a round trip of 150 ms and up to 40 ms of jitter each way. It raises an emergency,
  films and talks. Command gets 16 to 163 of 375 base frames in 10 runs. A guard who watches and listens at 100 ms gets 1 and 122.
  All frames arrive without the speech.
- **Cause:** `VideoWindow` allows only 43 to 60 ms above a long path's least delay, and grows only within 32 ms of it. Jitter alone exceeds both.
- **Fix:** `PathJitter` measures the jitter, as five times the mean difference of consecutive delays, and the window tolerates that range up to a rate of 450 kbps.
  A smoothed round trip 25 ms above that of probes without video counts as a queue. It quarters the window and ends the tolerance for 8 to 32 s.
  On node processes, 374 base frames arrived from the camera and 366 at the viewer, in two runs each.
- **Cost:** A jittery cell that suddenly narrows loses more speech. There the bug protected speech,
  because video had already stopped. The same fall without jitter delivers 0.972 of a camera's speech, with or without the fix.

| Simulated, paired seeds; speech and base share | Seeds | Before | After |
|---|---|---|---|
| 24 idle cells, with jitter of 2 to 60 ms | 4 | 1.000, 0.79 | 1.000, 0.97 |
| 192 narrow cells (300 to 1,000 kbps, both directions, half with 25 or 40 ms of jitter) | 4 | 0.993, 0.44 | 0.993, 0.46 |
| Camera at 150 ms with 40 ms of jitter, falling to 300 kbps | 16 | 0.983, 0.08 | 0.964, 0.17 |
| ... to 450 kbps | 16 | 0.998, 0.09 | 0.992, 0.19 |
| Viewer on that path, falling to 300 kbps | 16 | 0.998, 0.01 | 0.993, 0.16 |
| Viewer on a steady 700 kbps at 40 ms, with 25 ms of jitter | 4 | 0.999, 0.95 | 0.999, 0.73 |

- **Failed variants** (4 seeds, unless stated):
  - Tolerating the range without a test for a queue cost up to 6 points of speech, also on cells with little jitter.
    A chunk's serialization at 300 kbps spreads delays as jitter does.
  - Ending the tolerance on one late probe left a viewer's base share at 0.63. Averaging a relay's own delays gave 0.65, since they include the wait for the next probe.
  - Measuring jitter only without video learned too slowly, because a half-collapsed window is never idle.
  - Capping the window at 450 kbps on every jittery path still gave 0.972 in the camera's fall to 300 kbps (16 seeds).
- **Note:** The emulator's jitter reorders datagrams, and the tester's proxy does not. The sweeps used both kinds, and both show the bug.
- **Test:** `JitteryCellTest`, for each direction.
