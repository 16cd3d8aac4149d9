# Video overflows a narrow cell's shallow buffer (cells-2, open)

- **Found by:** An independent test of [the handover fix](media-4-handover-interrupts-feeds.md) (model-run), on node processes behind a proxy.
- **Symptom:** A guard films and talks. Its uplink has a round trip of 140 ms, and falls to 400 kbps with a buffer of 60 ms. The guard keeps sending 1.5 to 3 Mbps, no video arrives, and about a third of the speech is lost.
- **Cause** (inferred): The window and the rates respond only to delay, and a buffer of 60 ms overflows below their thresholds. `VideoWindow` also counts dropped bytes as delivered when a later probe is answered.

| Share of speech on node processes | Earlier build | When found |
|---|---|---|
| The round trip is always 140 ms | 0.54 (0.5.0) | 0.72 |
| It rises from 30 ms as the cell narrows | 0.88 and 0.81 (before the handover fix) | 0.67 and 0.62 |
| The same with a buffer of 600 ms | | 0.98 |
| The same without video | | 1.00 |

- **Attempt:** Halving the window when a probe is lost and the delay is 30 ms above its minimum gave 0.90, together with [cells-1's change](cells-1-video-displaces-speech-on-a-long-path.md). The guard still sent twice the cell's rate. Its cost on a cell with random loss was not measured.
- **Partial fix:** Since the fixes of speech-3 and cells-1, the simulated share is 0.88 to 0.96 on 12 seeds. The limit of the scenario rose from 0.9 to 0.98, to show the rest.
- **Viewers:** A later independent test (model-run) showed the same on a steady downlink of 450 kbps at 190 ms, with 0.79 to 0.85 of the speech. With 40 ms of jitter at 160 ms, the fix of [viewer-6](viewer-6-jitter-stops-video.md) lowered it from 0.96 to 0.98 to about 0.94.
- **Tests:** `NarrowCellTest.losesSpeechToVideoInAShallowBuffer` and `losesAViewersSpeechToVideoInAShallowBuffer`, expected failures.
