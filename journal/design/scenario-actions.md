# Scenario actions for what the pages do

A crisis could only be approximated. Listeners had their final channels from the start, `panic-ID` stood for `emergency-ID`, and the scenario chose the wall's feeds.
That hides the two things that a crisis stresses most: selections that change while a talker speaks, and tiles that change while their feeds start. All figures are simulated, on the field profile, with seed 1.

## Decisions

**The clients react; the reader does not expand.** Expanding `emergency` into `alert`, `publish`, `talk` and `watch` when the file is read would have needed no new client. But a page selects a channel only when the alert reaches it, and orders its tiles
by the senders' wall clocks, which differ by up to 4 s. So `Handheld` and `Wall` read the alert log and call the node's public API, in `sim` and in `run`. The wall takes its incidents from its node.

**Speech on a selected talkgroup is a new history event.** `voice_play` promises that the listener is a member in the device file, and independent checkers rely on that.

| Option | Why not |
|---|---|
| Write `voice_play` | Every such frame is a `media_leak` to a checker that follows the released format. |
| Add the channels to the resolved device file | The names are reserved, and every listener would be owed all of the speech, including what preceded its selection. |
| **`selected_voice_play`, with a `listen` event for each change** | Chosen. Other checkers stay right about what they know, but they cannot measure this speech: their `voice_emergency_share` is 0 for such a run. |

Our checker holds both kinds to the same promises, and reports a selected frame without a selection in force as a leak. Speech is due from 300 ms after a selection, which is the time that a stored channel may take to go live.
Short selections are not exempt.

**Only the `emergency` action makes handhelds listen.** The page does so for every emergency alert. Following `alert` with `emergency: true` too would have changed the load of every existing scenario and of the crisis nights.

**Counts of feeds are not enough for a wall.** With 20 presses, one screen watched 15 sources on its 12 tiles within 16 s, and a tile that lasted 3 s counted as a served feed. The scenarios therefore also require `video_served_feed_share` and `video_visible_feed_share`.

**Ten minutes need no time windows.** No two waves of presses share a guard, so degradation lowers the shares and the worst talker. `video_last_feed_*` judges the fight that follows the end by 5 s.

## What is left out

- A handheld measures "nearby" between posts. The page uses estimated positions, so in a crowd that has moved, a real handheld hears more channels.
- There is no operator: nothing is acknowledged, opened or closed by hand, and the guard cancels the emergency.
- The page demotes a camera that is on but gives no picture for 5 s. The scripted wall keeps it, and so counts it as failed.

## The first results

These are of commit 764fec44, before the changes to flow control, gradients, speech on demand and confirmations. Its wall grouped incidents by a radius of 50 m, and heard 16 channels.

| Scenario | Result | Limit |
|---|---|---|
| `pemberton-20-presses` | 1 of 14 feeds served and visible; speech 1.00 | 10 and 12; 0.97 |
| `pemberton-150-presses` | The first feed freezes for 19 s; 2 visible; the worst talker 0. **12 devices get an alert over 5 s late, which breaks `alert_missed`.** | First feed's freeze 1.5 s; 12 visible; 0.9 |
| `pemberton-evacuation`, before the tunnel stayed staffed | The all-call's worst second 0.21; 35% of confirmations within 3 s | 0.97; 99% |
| `pemberton-takeover` | 0 of 3 served; a freeze of 14 s; a speech gap of 9.5 s | 3; 1.5 s; 1.5 s |
| `ten-minutes` | 29% of 181 feeds served, 39% visible; speech 0.999; the last fight joins in 41 ms | 83%, 99%; 0.93; 1 s |

Two first drafts were wrong:

- The takeover's cameras were 60 to 145 m from the lost post. All three were served, with a freeze of 2.0 s. The collapse needs cameras close to that post: at 40 to 85 m it appears with the second post in the north (14 s) and in the east (12 s).
- In the evacuation, the east tunnel's guards walked away too. That left 297 devices without a path, and a `connected_share` of 0.915 would have excused their confirmations. With 78 guards staying, it is 0.9975.

## Crises in chaos

Of the first 40 crisis seeds on that commit, two broke a promise. Both follow a power loss of every device, and neither is traced.

| Options | Failure |
|---|---|
| `--kind crisis --profile ideal --seed 11` | `alert_missed`: after 56 of 193 devices died, the screen and six guards got an emergency 10 s late. |
| `--kind crisis --profile field --seed 37` | `alert_not_saved`: among 60 presses within 1.4 s on a 6 Mbps radio, one emergency took 5.7 s to reach its first neighbor. |
