# A cell that suddenly narrows loses speech, and video returns slowly (cells-3 and viewer-7, open)

- **Found by:** The independent test of the fix of [viewer-6](viewer-6-jitter-stops-video.md), on node processes (model-run).
- **Symptom:** A cell with a round trip of 140 ms, 40 ms of jitter and a buffer of 1 s falls to 300 kbps for 6 s. The table gives the share of speech in those 6 s.
  In the first 15 s back at 20 Mbps, 0.26 to 0.40 of the base layer arrives (viewer-7).

| | Before that fix | After |
|---|---|---|
| Viewer, 3 runs | 1.00, 0.97, 1.00 | 0.83, 0.84, 1.00 |
| Camera, 1 run | 0.95 | 0.85 |
| Three viewers at 500 kbps, 1 run | 0.82 | 0.69 |
| No jitter, 1 run | 0.75 | 0.76 |

- **Cause** (from the source): The video in flight fills the cell's buffer before a probe reports the queue. After a queue, `PathJitter` tolerates no jitter for 8 to 32 s.
- **Why that fix stays:** With jitter, the earlier build kept speech only because its video had already stopped, also on an idle cell with no fault. An emergency without video is worse than the loss that a cell without jitter has in both builds.
- **Attempts:** Those of viewer-6, such as a cap of 450 kbps on a jittery path, did not remove the loss. None was made for viewer-7.
- **Tests:** `JitteryCellTest` has an expected failure for each.
