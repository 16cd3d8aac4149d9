# Refused feeds over a choked cell

All figures are simulated, on the field profile. [overload.md](../../docs/internals/overload.md#offloading-to-a-choked-cell) has the rules.

## Problem

Seven in ten random nights have a cell of 1.5 Mbps, with 250 ms of delay, 300 ms of jitter and 10% loss. It carried no video while a mesh path existed, even a refused one.
Its 187 kB/s hold four base layers of 37.5 kB/s without any repair, and three with it.

## Options

These were compared by calculation, and only the last was built.

| Repair | Rate of a feed | Frames that break the picture | Why not |
|---|--:|--:|---|
| Requests over the cell | 50 kB/s | most of the 34% that lose a part | The answer is about 1.2 s old, and the age bound adds 250 ms. |
| One parity symbol for each frame of four parts | 51 kB/s | 8% | |
| Two, as in an earlier prototype | 61 kB/s | 1.6% | Three feeds fill 97% of the cell, and each breaks every 8 s. |
| **Parity over a sliding window of 850 ms, and the mesh for the rest** | 53 kB/s | about 0.2% | |

The guards' own controllers (`UplinkAirtime`, `VideoWindow`, `UplinkPacer`) share a cell equally, so four feeds would all break. Their round trip also has 600 ms of jitter, with one sample in 250 ms.
The relay gets 40 one-way delays a second from each feed, whose minimum over 0.6 s shows the queue to about 15 ms, and it knows every rank. So it decides, and offloaded video bypasses those controllers.
They remain for the guards that have no other path, and for fast cells: they were not merged into one estimator and one window.

The request travels with the first probe, before the handshake. The first picture then takes 1.2 to 1.7 s: one round trip, and one keyframe.

## Steps

Served feeds of 14 on ordinary nights 2, 14, 17 and 20, each run once. A change shifts a night's whole history, so one feed is noise.

| Step, cumulative | 2 | 14 | 17 | 20 | Finding |
|---|--:|--:|--:|--:|---|
| Before | 6 | 10 | 5 | 8 | |
| The first version | 6 | 11 | | | Half of the capacity went to feeds that their guards lacked too. |
| Less parity, and 0.2 more headroom for the tree of an offloaded feed | 6 | 11 | 7 | 9 | **The headroom was removed again.** Those trees broke, or displaced older feeds (night 11: 6 to 5). |
| Feeds that their guards lack come last; a clock bound from the mesh; fewer keyframe requests | 7 | 11 | 7 | 10 | A limit of 200 ms on the queue stopped sound feeds. |
| A limit of 750 ms, and no fourth feed while three meet a short queue | 6 | 11 | 7 | 11 | |

Putting the feeds that their guards lack last gives no viewer more video: command sees one feed in place of another. It only makes more incidents *served*, which is the score, and it breaks the promise that the newest feed is refused first.
**That rule was therefore removed again.** The paired scores below include it.

## Paired scores

The whole change against its parent 83ef15a3, with 95% intervals. It also has the delay of 850 ms at screens, and requests before command's demand, which were not measured alone.

| Nights | Score | Before | After | Difference |
|---|---|--:|--:|---|
| 12 with 14 feeds (101 to 134), 6 of them with a cell | Served of 14 | 6.75 | 7.25 | 0 to +1.08; +1.2 on those with a cell |
| Those and 5 lighter ones | Broken feeds, % | 8.0 | 17.9 | **+2.4 to +17.5, worse** |
| | Failed screens, % | 2.0 | 3.9 | 0 to +5.9 |
| | Worst talker | 0.9974 | 0.9972 | |
| 5 panics (102 to 114), 1 with a cell | Served, % | 42 | 45 | -3 to +15 |
| 5 evacuations (100 to 112), 4 with a cell | Served, % | 27 | 43 | 0 to +33 |
| | Visible, % | 57 | 57 | -20 to +20 |

A feed that was refused throughout, and now gets the cell late or loses it, counts as *broken*. So does one whose tree is stopped later: its share was 0 at command, and is now its guards' (4 of the 14 offloaded feeds of nights 104, 107 and 128). No night broke a promise.

## Wrong guesses

- **That a queue of 100 ms proves the cell busy.** One guard's keyframe delays all of that guard's datagrams while the cell idles, and the estimate fell to 150 kB/s. With 140 ms, and the mean throughput as a floor, it is typically 170 to 189.
- **That a fourth feed is a cheap test of the capacity.** Its stop takes effect 1.7 s after its start. The queue reached 690 ms, and three feeds drain only about 100 ms of it in a second.
- **That the age bound leaves time for parity.** Over a cell it is too high by the downlink's 250 ms. One chunk of each feed therefore also takes the mesh, and command keeps that tighter bound.
- No frame from the cell is under 500 ms old, so viewers never counted as started, and asked for a keyframe at each gap of 350 ms.
- The relay took an offloading source for a supplier of the tree, and requested chunks over the cell without admission.

## What is left

- Stills of the feeds that wait still take the radio. Each would cost the cell 7 kB/s, and three feeds leave about 20.
- A feed that the radio stops in mid-stream loses about 1.4 s, and finds the cell taken by newer ones.
- The relay does not know which guards share a cell, so it has one capacity for all.
- A probe carries one request, so two refused cameras of one device displace each other's requests.
