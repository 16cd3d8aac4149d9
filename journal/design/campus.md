# A campus of 10,000 devices

All figures are simulated on the field profile, one run each. [routing.md](../../docs/internals/routing.md#areas) has the rules.
The *strip* is `generate_campus.py` with 1,500 guards: the same 2 km, with almost no arenas.

## Problem

At 10,020 devices speech ended after about 50 hops, two thirds of the guards showed as out of contact, and half had no route 35 s after a cold start.

## Age

The bound was 150 ms too high at 1,400 m, or 2 ms a hop. The least one-way delay, about 0.6 ms, cannot be removed without assuming symmetric delays.
The rest was rounding and margins (0.6 ms), and the drift allowance since an echo that is up to 8 s old.

| `voice-range`, each row with those above | `voice_emergency_share` |
|---|---|
| Before, seed 1 | 0.74 |
| Echoes in 64 us with one margin, 204 ppm, refreshed every second from 24 hops on (seeds 1 to 4, as below) | 0.87 to 0.94 |
| From 12 hops on | 0.86 to 0.94 |
| A weak link counts as up to three in a bound's depth | 0.86 to 0.94. The error is 115 ms at first, and 75 to 80 ms after 2 s |
| Two frames in a chunk | 0.93 to 0.97 |
| One frame, not merged: three times the datagrams | 0.95 to 0.97 |
| Two frames, all of it only where there are areas, 244 ppm | 0.90 to 0.95 |
| A stagger of 0.5 ms in place of 1.5 ms on sparse hops (seeds 1, 3 and 4) | 0.90 to 0.96 |

What remains is real delay: 2.7 ms a hop, and repairs. The all-call's last 150 m get only 0.7 to 0.8, and its operator is not told.
A guard who is beyond the range already got `not_reached`; `VoiceRangeTest` now covers that.

**Why only with areas.** The finer echoes first applied everywhere. That changed every seed's history, and one seed each of `LossOrderTest` and `VoiceAdmissionTest` then failed; the causes were not traced.
A venue gains under 15 ms, so its behavior was left alone: the first 14 s of ordinary night 4 and of crisis night 1 have the same history as before, byte for byte. No paired nights were run.
The smaller margins also exposed a fault. During a clock slew the measured round trip fell to 0, and a corrected bound stayed 0.28 ms too late. It now has the margins as its minimum.

## Roll call

A report that is 10 s old now goes on by unicast, and takes each queue on its way along. On the strip without wired radios, the worst of five roll calls rose from 0.69 to 1.0, for 3% more report bytes.
A rule by distance was rejected on paper: in a far arena every report would have cost a frame on each hop.

Posts on separate LANs flooded their reports to each other, which took the strip from 0.7% busy to peaks of 3.4%. They now route them. **That fails at full size;** see below.

## Routes

| Option | Verdict |
|---|---|
| Routes on demand, from a flood's reverse path | Not built: [those paths are poor](confirmation-aggregation.md#what-failed). |
| Downward routes from the roll call's paths, as in RPL | Not built: no routes without command, and a crashed forwarder breaks them for 6 s. |
| Landmarks, and a location service | Not built: each hop of a tree's join needs the location too. |
| **Scoped link state, and flooded area records** | Chosen. The users of routes are unchanged. |

Topology now follows the surroundings. The map from devices to areas does not: every node holds it, at one or two bytes on the air for each device and minute.

- **Wrong guess:** that 40 hops exceed any venue. Night 4, a terminal of 750 guards, reached them. Areas now start at 52.
- With the radius equal to that threshold, a cold start on 640 m flooded 22 packets before the areas had formed. The radius is now 8 hops larger.
- A limit in hops alone would cover a whole field of 10,000, so the scope is a number of records.
- A device that reappeared far away stayed in its old area, which still had a stale route to it, and it passed its old surroundings on as nearby. The newer evidence now wins, and a guard without neighbors forgets its link state.
- The screens lose the hop counts for dispatch outside the scope of their LAN's radios.

## Full size

Seed 1, with checks every 10 s from 20 s after boot. *Before* is 4a3d3ef0, and the others add the changes up to e8ca7e27. Routes are four traces of 500 targets, and roll call is that of both posts.

| Campus | Routes at 30 s | At 60 s | Roll call at 20 s | At 60 s | Busy, 40 to 64 s |
|---|---|---|---|---|---|
| 8 wired radios, linked LANs | 0.97 to 0.99 | 1.0, from 40 s on | 1.0 | 1.0 | 2.3% |
| 8 wired radios, unlinked | 0.91 to 0.96 | **0.58 to 0.64** | 0.75, 0.84 | **0.63, 0.72** | 3.7% |
| No wired radio, unlinked | 0.85 to 0.90 | 0.97 to 0.99 | 0.57, 0.58 | **0.63, 0.68** | 3.5% |
| The same, before | 0.28 to 0.34 | 0.72 to 0.75 | 0.57, 0.63 | 0.52, 0.69 | 4.5% |

With linked LANs, the three incidents had a join p99 of 78 ms and a maximum of 122 ms, and all speech arrived. The unlinked run was stopped at its time limit, before its last incident.
Without wired radios, link state's bytes fell from 477 to 292 MB. A run takes about 40 core-minutes.

**The strip hid the failure with unlinked LANs.** It has roll calls of 1.0 there, and joins within 200 ms. Without wired radios, though, its far post gets neither video nor speech over 2 km.

The cause of the roll call's loss was not traced. The likely one is the control class's budget, a tenth of the airtime shared among a node's neighbors, which is about 10 kB/s in an arena.
The routed reports of both posts take one path at about that rate, and area floods wait behind them: without wired radios, 52,742 area records were repaired, against 4,348 with linked LANs.

The failed routes were reproduced with 3,000 guards and a scope of 240 records, where a third of the traces circled on a LAN. A wired landmark's best path led to a landmark on its own LAN, and back through its own record,
which was cheaper than its link state. A LAN hop costs only 1, so nothing outweighed that.

[A patch](campus-unlinked-lans.patch), for e8ca7e27, excludes a node from its own paths, and moves the routed reports and the area floods to the bulk class. It changes nothing where there are no areas.

| 3,000 guards, unlinked, scope of 240 | Worst trace | Worst roll call |
|---|---|---|
| Without the patch | 0.998 | 0.955 |
| The bulk class alone | 0.64 | 1.0 |
| The whole patch, to 30 s after boot | 0.998 | 1.0 |

The loop shows in some runs only, so the last row does not prove the fix. The patch is not merged: it needs a test of that loop, and a run at full size.
