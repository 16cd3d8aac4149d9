# One restarted device stopped every feed on its way to command

**Found by** the paired scores of [the flow controller](../../design/flow-controller.md), on ordinary night 21039. All figures are simulated.

**Trace.** 26 devices restart while 150 guards move. For a moment device 207, which has no interface signals, reads the collisions as a jam (busy 0.85, of which 0.15 mesh); the night has no jam.
It then hears the first digest of device 200, which booted 0.15 s earlier and lacks four records. That one report suspended all media at 45 devices, emergency voice included, and video for 1.8 s, which is a stop.
The sources of all three feeds were told, and their screens were blank for 1 to 2.5 s. Device 200 had caught up within 0.1 s.

**Cause.** A record was overdue 700 ms after its *holder* got it, however briefly the neighbor had been there. `LagTracker` allows for that, but two rules bypassed it: a jam, and a burst on a saturated channel.

**Fix.** Both bypasses are deleted, so every lag must persist from its first report. This needs no knowledge of why a device was away: under a jam, a pause or a partition looks like any other silence.
The tracker now names the first class that yields: routine video, then all video, then voice. A step of video lasts 350 ms, so it is a pause, and reaches the source only if it is renewed past 750 ms.
Under a jam an episode outlasts 3 s without a report, because few digests arrive. A crowd's burst of new records still acts at once, unless it is the node's own catch-up.

| Build | Night 21039: suspending devices | Slowest alert, s: 60 alerts under a jam of 88%, 3 seeds | 5 alerts, no interface signals |
|---|--:|---|---|
| b894baaf | 45 | 2.2, 2.1, 2.5 | 2.5, 3.0, 4.7 |
| One ladder for everything, with voice after 1.2 s (rejected) | not run | 2.8, 3.2, 3.9 | 3.3, 4.0, 4.4 |
| **Voice after 0.7 s in a jam, and a crowd's burst at once** | 0 | 2.2, 2.1, 2.3 | 2.9, 4.5, 4.4 |

**That wait was too long for a real jam.** A node rarely hears two digests of one neighbor there, so media yielded about 1 s later. With the [driver's window](outage-1-late-alerts-after-a-power-loss.md) too, the five alerts took 4.7, 4.7 and 5.05 s.
The first report therefore counts again once the slow average of the available share is under 0.25; device 207 had 0.30 at that instant. With the window they then take 2.7, 2.6 and 3.3 s.

The exemption for a node's own catch-up was [removed again](../../design/speech-margin.md#a-false-jam-without-interface-signals), and a jam on a channel that is over half utilized also acts at the first report.

The false jam is not fixed: collided frames still read as foreign traffic.

**Tests:** `MediaPreemptionTest.suspendsNothingForADeviceThatCatchesUp` and `pausesOnlyRoutineVideoFirstAndStopsNothing`.
