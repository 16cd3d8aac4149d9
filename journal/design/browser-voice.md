# Mouth-to-ear delay in the browser

## Problem

The goal is a 95th percentile under 250 ms over three radio hops. The first version measured 204 ms at the median and 271 ms at the
95th percentile.

All figures are wall-clock, from `LatencyBenchmark#measureMouthToEar`: 30 s of speech, about 105 quarter-second windows, each located in the
microphone's signal by cross-correlation. The 32-core machine was shared, at a load average of 40 to 190. The versions of each series
ran alternately, three times each. A gap is a silence in the playout; about 1,495 frames are sent.

| Series | Version | p50 ms | p95 ms | Gaps | Frames played |
|---|---|---|---|---|---|
| 1 | A: capture through an AudioWorklet; 50 ms margin at the start and after each underrun | 209, 204, 216 | 286, 282, 293 | 2, 3, 3 | 1,468-1,476 |
| 1 | B: A, reading the microphone track directly | 184, 181, 178 | 258, 266, 333 | 3, 1, 3 | 1,467-1,483 |
| 1 | C: B, with 15 ms after an underrun, held for 3 s | 155, 184, 152 | 299, 338, 320 | 1, 3, 2 | 1,471-1,483 |
| 2 | A | 209, 182, 199 | 348, 335, 346 | 3, 4, 4 | 1,474-1,478 |
| 2 | D: C, shrinking after 600 ms, in pauses first | 160, 161, 153 | 338, 243, 301 | 6, 2, 4 | 1,471-1,485 |
| 3 | D | 167, 149, 155 | 325, 306, 324 | 7, 5, 7 | 1,468-1,473 |
| 3 | **E: D, with a 25 ms margin, shrinking after 200 ms** | 148, 155, 156 | 207, 227, 319 | 4, 4, 5 | 1,468-1,474 |

## What each change gave

- The audio graph buffers its input. Reading the track saves about 28 ms, and removes the worklet.
- A frame that causes an underrun is already the slowest one, so adding the whole initial margin to it was waste: about 25 ms at the median.
- I guessed that the tail was routine jitter, and that a longer hold would prevent repeated underruns. C made the tail worse. A log of arrival
  ages showed the cause: frames arrive 79 ms old at the median, and about twice in 30 s a repaired bundle arrives 290 ms old, with the next two
  waiting behind it. Each such event fills the buffer up to the deadline, so the 95th percentile is set by how long the buffer stays full.
- E empties it within about a second, and plays as many frames as the others.

## What is left

On a later revision of the mesh, with the page unchanged, four runs gave a 95th percentile of 205, 194, 164 and 164 ms, with 1 to 4 gaps.
A run with as many late repairs as the worst of series 3 would still miss the goal. The page could meet it by dropping late bundles instead of
waiting, but that loses words which are inside their deadline. Of the median, about 40 ms is the
browser's output latency, and 60 ms is filling a bundle of three frames.
