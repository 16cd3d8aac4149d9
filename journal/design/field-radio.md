# The field radio

## The problem

The disc radio hid interference and fading. ns-3 has both, but takes about 1,000 s for the 55 simulated seconds of one stand, and the
whole venue has ten times the devices. With shadowing, a frame can be sensed at 88 m and interfere at 300 m, which is most of the venue,
and an idle venue sends tens of thousands of frames a second. Adding each frame to each radio's interference would dominate every run.

## Design

Received power is a pure function of the frame, the receiver and the positions. So it is computed only at the radios that might sense the
frame, and at those that are receiving another frame at the time. Replicas on several hosts agree on it without exchanging state.

| Option for the shadowing | Result |
|---|---|
| State for each pair, advanced on use, as in the ns-3 bridge | Not built. It is quadratic in memory, and its values depend on the traffic, so replicas would disagree. |
| A midpoint construction from hashes | Not built. It is exact and stateless, but needs about ten hashes for each value. |
| Offsets into one filtered random trace | The first version, with four offsets. A later test found its autocorrelation 0.1 off at a lag of 20 s, because the trace is only 655 correlation times long. |
| Offsets into a trace synthesized from the spectrum | Chosen, with two offsets. Its mean square change is within 5% of theory at lags of 0.02, 0.2, 2 and 20 s. |

The table gives the radio's CPU time for each frame, on Pemberton with 34,000 random broadcasts a second. Each is one run on a loaded Xeon.

| Version | 150 bytes | 1,200 bytes | Receivers of a frame |
|---|---|---|---|
| Ideal profile | 3.8 us | 3.8 us | 28.4, 24.8 |
| One receiver at a time, at the frame's detection and again at its end (8252119) | 23 us | 56 us | 35.3, 22.8 |
| Branch-free batches, once for each pair of frames, multiply-shift hashes, wall bit masks (4b5a932) | 17 us | 31 us | 35.3, 22.8 |

The radio is now a tenth of the main thread's time in the first 15 simulated seconds of `match-night-field.yaml`, down from a fifth.

## Decisions where the specification is silent

- The 20 us preamble carries no data bits. Frames under 400 bytes use ns-3's table for short frames, by the size of the whole frame.
- A class's queue length counts frames by their mark, although all broadcasts share a queue, because the node reads it for each socket.
- hwsim showed that injected broadcasts get their own class's queue. The model keeps the single queue, which IBSS has and which is harder.
- A signature postpones the node's later inputs and outputs. Its clock does not advance within the call, and a disk write in the same
  call starts at once. Verifying a venue update is not charged.
- Each keyframe request is served separately, so two requests 40 ms apart give two keyframes.

## Agreement with ns-3

The calibration met its limits on its first run, with no parameter fitted: 466 of 470 rows without fading, all 280 distance rows with it, and a
mean error of 0.020 in the rest. The four misses were at exactly 25 m, 0.0004 dB from the threshold, where the logarithm table erred. With
rounding to the nearest entry and the new shadowing, the figures are 469, 280 and 0.024.

The whole protocol ran `sector.yaml --profile field` on both radios, with the protocol of 4b5a932. ns-3 had the profile's queues too.

| Seed | Enhancement: emulator | ns-3 | Busy share: emulator | ns-3 | Time on air, s: emulator | ns-3 |
|---|---|---|---|---|---|---|
| 1 | 0.421 | 0.409 | 0.297 | 0.289 | 82.7 | 75.4 |
| 2 | 0.389 | 0.355 | 0.280 | 0.282 | 78.4 | 73.9 |
| 3 | 0.409 | 0.403 | 0.276 | 0.280 | 75.4 | 72.4 |

The emulator is higher on all seeds in enhancement (2% to 10%) and in time on air (4% to 10%). The cause was not isolated. The runs took
51 to 55 s and 989 to 1,017 s of wall time, on a loaded machine.

## Levels

An opaque floor, like the ideal profile's walls, would never join two levels. So a floor lengthens the disc's distance by the factor that
has the same loss on the field profile. Dividing `z_m` by a storey height would put floors between the rows of a raked stand, so
a level starts at each gap of 2.5 m in the heights instead. The 13 dB for a floor is an assumption.
