# ODMRP with hop-by-hop repair

## Problem

The earlier baselines serve at most one feed, because they have neither a multicast tree nor repair. Beating them says little. This one was developed as a
competitor would develop it. It keeps ODMRP's queries, replies and soft-state forwarding group, but most of its capacity comes from the additions below.

All figures are simulated, on `capacity-24.yaml` with its first N cameras and all its voice and alerts. The search used seed 1, one run each, and an 8 s warm-up. "Served" is
a threshold at 93%, so it moves by several feeds between near-equal settings; the live share at the screens is the steadier guide.

## Design steps

These runs end 7 or 8 s after the last camera starts. Each row includes those above it, and most change several things, so the gains are not separated.

| Step | Offered (ideal) | Served | Live share at screens |
|---|---:|---:|---:|
| Queries through relay sets, link costs, shared forwarders, a repair request to the upstream neighbor (a full-length run) | 6 | 0 | 0.80 |
| Loop-free choice by round and cost. Keeping a working upstream neighbor across rounds had formed loops. | 4 | 2 | 0.93 |
| *Rejected:* faster requests, and unicast for a second repair. Repairs rose from 42,000 to 261,000. | 6 | 1 | 0.41 |
| Withdrawing from a former forwarder. A third fewer transmissions, but the redundancy had hidden losses. | 4 | 1 | 0.67 |
| Forwarding whole frames in order, and repair from neighbors that overheard. Requests halved. | 3 | 0 | 0.61 |
| Withdrawing only after the new forwarder delivers, and not mistaking a repair for forwarding | 3 | 3 | 0.97 |
| The same under more load: every descendant of a break recruited forwarders, which caused more breaks. | 6 | 0 | 0.43 |
| Keeping a silent upstream neighbor while its hellos arrive. Transmissions fell from 238,000 to 75,000. | 6 | 0 | 0.54 |
| **A new forwarder resumes at its child's next packet,** with more hysteresis. Each change of path had lost frames until the next keyframe. | 6 | 5 | 0.95 |
| 4 ms of jitter, requests after 14 ms from forwarders and 140 ms from leaves | 10 | 10 | 0.95 |
| The same under more load: repair feeds itself. | 16 | 0 to 4 | 0.46 to 0.68 |
| *Rejected:* a limit of 30 or 15 repairs a second (without one: 4 served, 0.72) | 14 | 5, 0 | 0.70, 0.47 |

Wrong guesses:

- Long jitter was the most valuable setting for flooding. Here 15 ms, with slower requests, served 5 of 10, because delay accumulates over 20 hops.
- Short runs flatter long timers: 6 s queries served 10 of 14 in a short run, and 5 in a full one.
- Admitting links at 40% hello delivery looked harmless in the stadium. In a corridor on the field profile, relays were chosen over weak links, and the live share fell to 0.65 on one seed of three.
  At 80% it was 1 on all three.
- One run never ended. A client repeats `watch` after a late frame, and the baselines' cache replayed that frame. A repeated request now replays nothing.

## Timers, in full-length runs

Unlisted settings are the defaults, except for `repair_timeout_ms=1000` and `weak_signal_dbm=68`. Before keyframe requests existed:

| Profile, offered | Changes | Served | Live share | At screens |
|---|---|---:|---:|---:|
| field, 6 | `keyframe_ms=4000`, `update_ms=3000`, `leaf_repair_ms=220`, `min_link_percent=75` | 2 | 0.990 | 0.84 |
| field, 6 | `keyframe_ms=8000`, `update_ms=6000`, `leaf_repair_ms=300`, `min_link_percent=75` | 2 | 0.979 | 0.87 |
| ideal, 12 | `keyframe_ms=4000`, `update_ms=3000`, `leaf_repair_ms=220`, `min_link_percent=75` | 8 | 0.988 | 0.94 |
| ideal, 12 | `keyframe_ms=8000`, `update_ms=6000`, `leaf_repair_ms=300`, `min_link_percent=75` | 8 | 0.975 | 0.86 |
| ideal, 14 | `keyframe_ms=8000`, `update_ms=6000`, `leaf_repair_ms=300`, `min_link_percent=75` | 5 | 0.965 | 0.76 |
| ideal, 14 | `keyframe_ms=3000`, `update_ms=6000`, `leaf_repair_ms=300`, `min_link_percent=50`, `mpr_coverage=0` | 5 | 0.962 | 0.83 |

With them:

| Profile, offered | Changes | Served | Live share | At screens |
|---|---|---:|---:|---:|
| field, 6 | none | 4 | 0.992 | 0.93 |
| field, 6 | `min_link_percent=85`, `mpr_coverage=3`, `forwarder_hold_ms=1100` | 0 | 0.992 | 0.78 |
| field, 6 | `mpr_coverage=0`, `min_link_percent=40` | 1 | 0.984 | 0.86 |
| field, 6 | `mpr_coverage=4`, `min_link_percent=60`, `update_ms=2000`, `repair_timeout_ms=600`, `weak_signal_dbm=70` | 2 | 0.973 | 0.81 |
| field, 6 | `repair_timeout_ms=1400`, `forwarder_penalty=150`, `recovery_ms=400` | 5 | 0.995 | 0.94 |
| field, 6 | `repair_timeout_ms=1400`, `weak_signal_dbm=66` | 5 | 0.994 | 0.96 |
| ideal, 12 | none | 9 | 0.988 | 0.93 |
| ideal, 12 | `recovery_ms=220`, `min_link_percent=50`, `forwarder_hold_ms=2500` | 3 | 0.942 | 0.79 |
| ideal, 12 | `repair_timeout_ms=1400`, `min_link_percent=85`, `mpr_coverage=3` | 3 | 0.980 | 0.76 |
| ideal, 12 | `repair_timeout_ms=1400`, `recovery_ms=400` | 8 | 0.989 | 0.94 |
| ideal, 12 | `repair_timeout_ms=600`, `min_link_percent=50`, `mpr_coverage=3` | 5 | 0.957 | 0.82 |
| ideal, 13 | `repair_timeout_ms=1400`, `forwarder_hold_ms=1100`, `keyframe_ms=8000` | 4 | 0.980 | 0.83 |

One setting suits both profiles, since the ideal one has no signal strength. [baselines.md](../../docs/reference/baselines.md) has its figures on three seeds, two of which the search did not use.
At e20fec2 it serves at best 7 to 8 feeds on the ideal profile and 3 to 4 on the field profile. That is below the 9 and 5 above, which are the best of many noisy runs.

## What favors it, and what does not

It sends no authentication tags, no enhancement layers and no alert repair, has no floor control, and does not know a frame's age, so it can show stale media.
Taking its best offered load gives it perfect admission control. Against it: the search was local, with about 120 runs on one venue, and it has no erasure code.
