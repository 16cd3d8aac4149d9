# Figures of earlier builds

The manual carried these figures long after the code that they measured was replaced. Its main table was of release 0.5.0, under the name of a commit (a976868) that a rebase had removed,
and a reader took it for the present. Repeating every run costs tens of core-hours, so the manual keeps what was measured again, and the rest is here, unchanged. The text below speaks of its own time.

## Revocation

Simulated time, seeds 1 to 3, before 0.5.0's video transport. The shares compare the frames of the second after the revocation with a run without one. The video share includes
enhancement frames, and varies by a few points between equivalent runs. Every alert of that second arrived.

| Scenario and time | Devices | Until the last sends with the new key, ms | Voice share | Video share |
|---|---|---|---|---|
| `match-night`, 17.9 s | 2,462 | 42 to 44 | 1.00 | 0.90 to 0.99 |
| `capacity-12`, 17.5 s | 2,462 | 46 to 60 | 1.00 | 0.96 to 1.01 |
| `uplink-island`, 4 s | 311 | 50 to 60 | 1.00 | 0.97 to 0.99 |
| `overload`, 31.9 s (90% jamming) | 11 | 26 to 206 | 0.94 to 1.00 | 1.00 or more |
| `overload`, 41.9 s (96% jamming) | 11 | 6 to 70 | 0.85 to 1.00 | None flows |

## The console

Figures predate 0.5.0's video transport. They are wall-clock, in headless Chromium 156 without a GPU, on a shared 32-core AMD EPYC virtual machine whose load average was 30 to 77.

Delays are over three emulated radio hops between real node processes, with no other traffic. The table gives three runs. A camera's sensor, a
microphone's driver and a display add their own delay.

| Delay | From, to | p50 ms | p95 ms | p95 goal |
|---|---|---|---|---|
| Camera to screen | A frame's capture time, to the animation frame that shows its barcode | 48, 56, 38 | 66, 74, 58 | 300 |
| Mouth to ear | The microphone track, to the audio output | 142, 151, 149 | 164, 155, 155 | 250 |
| Tap to picture | A tap on an alert, to the first picture of a running feed | 147, 143, 138 | 294, 309, 224 | 400 |

The wall is measured against a scripted node, with 2,400 guards, 10,000 alerts and their responses, 12 feeds of 720p, and ten new alerts a second.
The table gives the range of four runs.

| | Result |
|---|---|
| Loading, until all 12 tiles show a picture | 1.4 to 2.3 s |
| Interval between animation frames | p50 17 ms; p99 33 to 50 ms |
| A keystroke in the search | p95 31 to 69 ms |
| Pictures a second in each tile, of 30 | 18 to 21 |

Without a GPU, converting pictures to RGB limits the tiles, which then skip enhancement frames.

