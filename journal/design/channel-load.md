# Measuring the channel's load

All figures are simulated, on the 11 devices of `overload.yaml`, unless marked real.

## The mesh's share

Counting heard frames failed exactly when it mattered. In a collision collapse under 90% jamming the true mesh share was 0.078
and the count read 0.02, so utilization fell and nobody shed. Each beacon now carries its sender's total airtime, and a receiver
holds the difference from what it heard as a rate until the next beacon. The same phase then read 0.05 to 0.09.

## Foreign traffic without the driver's busy time

Beacons are sent at times independent of the traffic, and their timestamps show how long they waited.

| Estimator | Result |
|---|---|
| Mean wait d, busy = d / (d + 220 us) | With no mesh load: 0.58, 0.73, 0.86 and 0.96 for jamming of 0.6, 0.8, 0.9 and 0.96. With video and no jamming: 0.5 for a true 0.25, because beacons wait behind keyframes. When beacons starved it decayed to 0. |
| Subtract the mesh frames heard during the wait; mean of logarithms; never forget the last 8 samples | 0.29 for a true 0.24 with video. Utilization 0.24, 0.39 and 0.67 for a true 0.21, 0.42 and 0.78. |
| **The same, with odds to the power 1.5** | Beacons in the VI class wait less than linearly in the odds. Voice delivery without signals: 0.92 at power 1, 0.97 at 1.3, 0.98 at 1.5 (6 seeds). |

## Real hosts

On an idle virtual Ethernet bridge, real processes read 0.2 to 0.8 busy and shed video. Waking a process, sealing and opening take 100
to 300 us, which is what 60% jamming adds. Subtracting the least delay seen was not enough, since the noise is in the spread.

The estimator now learns the mean delay as noise, subtracts twice that, and widens its scale by four times that. The noise may rise only 2% a
second, so that a jam is not absorbed. Busy share with exponential host jitter, at 8% mesh load and power 1.3:

| Mean jitter | No jamming | 0.6 | 0.8 | 0.9 | 0.96 |
|---|---|---|---|---|---|
| 0 | 0.09 | 0.70 | 0.87 | 0.97 | 0.99 |
| 0.1 ms | 0.09 | 0.51 | 0.74 | 0.94 | 0.98 |
| 0.3 ms | 0.08 | 0.21 | 0.42 | 0.76 | 0.91 |

On the same bridge, real processes then read 0.12 busy at a camera and delivered 29.4 of 30 frames a second, up from 7.5 (one run).

A noisy host cannot see moderate jamming. It still sees saturation, which is where losses begin.

## Booting during a jam

Those figures let the noise reach 1 ms, and that was wrong. In chaos seed 1616 devices restart as two jams begin. They learned the jam as
noise, read 0.1 to 0.3 busy under 84% jamming, kept sending video, and an alert missed its 5 s. Over 8 seeds of that scenario, 7 broke a promise with a
cap of 1 ms, 4 with 120 us, and 1 with **60 us**. That last failure has not been analyzed.

The cap costs some quality on real hosts: the camera on the idle bridge read 0.44 busy and delivered 26.7 frames a second (one run, on a loaded machine). Delay
alone cannot separate the two cases; a driver's busy time can.

## The host's own timers

The node's timers can separate them: a loaded host makes them late, and a jam cannot. On 20 real processes with video at a load average of 27, the mean lateness
was 80 to 170 us while beacons were 30 to 270 us late. The noise is now the larger of the learned value and that lateness, which needs no cap and
follows the load both ways. Only waits under 2 ms count, as the event loop rounds long ones.

One pair of real runs gave enhancement shares of 0.95 and 0.83 with it, and 0.82 and 0.78 without, at load averages of 27 and 32. That is too few runs to size the gain.
Simulated timers are never late, so no scenario changes. The sender's lateness is still unknown to the receiver; a beacon could carry it.
