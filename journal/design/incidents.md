# Incidents

## Problem

With 50 emergencies the wall had 50 rows, of which three were visible, and nine tiles of cameras that were off displaced live ones. There was no owner,
note or outcome. A dispatch was an order with no link to its alert, so it chose busy guards, outlived a false alarm and was missing from the export.

## Where the state lives

| Option | Verdict |
|---|---|
| Screens write "alert X is in incident Y" | Rejected on paper. Without a master, 60 screens each write a record for each press, 3,000 for a crush of 50, and they disagree in a partition. |
| The assignment table | Rejected on paper. It has one last-writer-wins slot for each device, so notes do not fit, and a recording does not copy it. |
| Group in the page | Rejected. The API, the export and the report would each need the logic again. |
| A pure function of the alert log, with a record only for a human action | Chosen. Grouping costs no airtime, and convergence is that of the log. `IncidentTable` serves the node, the export, the report and the tests' scripted node. |

An incident has no identity of its own. Every record names an *alert*, and applies to whichever incident has it then. A note therefore survives a late,
older alert that changes the incident's ID. It has no open or acknowledged state either, so grouping cannot hide an emergency. The page takes only
membership from the node, and shows an emergency that the node has not grouped as an incident of its own.

The table leaves out routine alerts until a record names one. They are most of a log, and a node's heap can be 96 MB.

## Grouping

A Python model of each rule, on the 2,400 posts of `scenarios/pemberton`. The four middle columns are 200 draws of 50 presses at four gates at least 120 m apart, and give
the share with exactly four incidents. Guards are within R of their gate, and σ is the position error on each axis. "False merge" is the share of 2,000 draws of eight unrelated
emergencies in which any two are grouped. The last column is the longest diagonal in 20 draws of 300.

| Rule | R 20 m | R 30 m | R 30 m, σ 5 m | R 45 m, σ 5 m | False merge | Diagonal |
|---|---|---|---|---|---|---|
| Same zone | 2% | 0% | 0% | 0% | 56% | 95 m |
| Within 40 m of the first press | 100% | 2% | 1% | 0% | 69% | 98 m |
| Link 20 m, diagonal 100 m | 97% | 12% | 4% | 0% | 27% | 100 m |
| Link 30 m, no bound | 100% | 96% | 90% | 15% | 48% | 711 m |
| Link 30 m, diagonal 100 m | 100% | 96% | 90% | 6% | 48% | 100 m |
| **Link 35 m, diagonal 100 m** | 100% | 100% | 98% | 16% | 59% | 100 m |
| Link 40 m, diagonal 100 m | 100% | 100% | 100% | 21% | 69% | 100 m |

The first guess was 30 m. Zones, the obvious key, fail because gates lie on their borders. False merges are common under every rule, about 3% of pairs at 35 m, because
posts are dense. They cost little: each guard still sounds, gets a tile while there is room, and can be split. Gates 90 m wide need a merge by hand.

**Closing does not stop grouping.** The first design let an emergency join only an incident that was open at its creation. That compares a screen's clock with a guard's: on a slow
screen, resolving the first alert would have split the incident in retrospect, and taken its notes away. Now a press within 10 minutes reopens it.

## Order of changes

Sorting by creation time makes a change from a slow screen do nothing, silently. A plain counter lets the busier side of a partition win. The revision is a hybrid logical clock, the
greater of the screen's time and the last revision plus one. It is stored as a suffix of `type`, which needed no new field in the log or the recording. A retry must get the same revision, or its
`request_id` would count as reused.

Notes and owners attach during the replay, so that splitting off the alert that they name leaves them with the incident. Dispatches attach after it, and follow the guard whom they name.

## Ending a dispatch

A handheld cannot derive the end from its alert: that guard may cancel while eleven others remain. So a screen's node writes an ordinary resolution, which every client
already understands. The dispatch's own screen does it at once, and the others wait by device ID, so that 60 screens do not all write one.

## Tiles

Oldest first is stable and equal on all screens, so they share feeds. But the oldest guard's microphone closes after 10 s, and an incident heard through it is silent while new presses
speak. Newest first would start a feed, with a keyframe, for every press. The second angle therefore follows the latest press at most every 10 s.

The first failover replaced any camera without a picture for 5 s. On two overloaded cores the page itself made frames late, and the wall cycled through the cameras of every
incident, which on a congested radio would add a join each time. Lateness now counts only while the incident has no picture at all.

Not built: giving up further angles while another incident's first camera is refused airtime. A jam at one gate would then cost eight good pictures elsewhere for nothing, and only the
node knows whether two feeds share a bottleneck.

## Man-down

The detector is in the page, which has the sensor and the alarm. Its thresholds are estimates, tested on synthetic motion only: no recording of a fall was available.
A fall needs a drop, an impact and then rest, so a dropped phone that is picked up within 10 s warns nobody. Movement does not cancel the warning, because a
guard who struggles moves. Stillness is suspended on a charger and on a spare without a holder, where a rack of 200 handhelds would otherwise raise 200 emergencies.
A device that vanishes is flagged from roll call, which needed no new message.

## The time to answer a click

A click used to wait for the next throttled render, up to 200 ms. It now renders at once. All figures are wall-clock, in headless Chromium without a GPU, with 2,400 guards and 50
emergencies on the scripted node, on two cores that other work shared, at a load average of about 75.

| Measurement | Median | Worst of 20 |
|---|---|---|
| Click to the next frame, 12 feeds that the two cores could not decode in time | 134 ms | 301 ms |
| The same without video | 81 ms | 137 ms |
| Script and layout of one click, without video | 45 ms | |
| The same after the change below | 36 ms | |

Two thirds was layout, twice: the overflow cue measured the panel, the dispatch list then changed it, and the input guard measured again. The cue now comes last.

**I blamed the busy host, and was wrong.** On two cores without other work, the median was still 150 to 200 ms, and all 12 tiles were blank. A profile found five causes. Each row has
the median and worst of 16 clicks, and includes the rows above it.

| Change | 12 feeds | Live tiles | No video |
|---|---|---|---|
| None | 217, 509 ms | 0 | 151, 275 ms |
| A budget for converting pictures; the input guard measures after the frame; the roll call and the map's summary skip unchanged data; the banner animates opacity | 191, 471 ms | 12 | about 76 ms, in a script |
| No `:has()` on the body or a panel | 53, 102 ms | 12 | 41, 85 ms |

I did not measure the second row's changes one by one. Together they cut the idle page's thread from 23% to 10% of a core. The largest cause was invisible in the script profile: `body:has(> #suspended...) > *`, a rule
for handhelds in a shared style sheet, and the incident panel's `:has()` rules made each change of `hidden` recalculate styles. That time fell from 1.4 to 0.28 s for the 16 clicks. With four live feeds, clicks took 56 and 85 ms.
Those clicks were bare input events. `captureCrush`, whose driver also runs scripts in the page and which starts clicking sooner, gave 66 and 128 ms, 84 and 173 ms, and 86 and 199 ms beside two simulations. Twelve feeds saturate the two cores, and no larger machine was measured.

On two cores of a host with steady CPU time, f75ffcdb had medians of 26, 22 and 25 ms, and at worst 37, 29 and 48 ms. The earlier host also lost up to half of its CPU time to its hypervisor when I next used it.
[Pausing the decoders](incidents-decoding-pause.patch) for 100 ms at each press (applies to 4a3d3ef0) gained nothing there: medians of 27 to 28 ms, and at worst 58, 54 and 40 ms. On the busy host it still had 203 ms. It is not merged.

The blank tiles were a collapse. Every frame was converted to RGB, the queue grew past the deadline, the tiles said "delayed or lost", and the failover started other cameras and workers. A tile now skips
pictures beyond its share, and a picture that is late because of the decoder says "this page is too slow", which causes no failover. Dropping further angles on a slow screen was the alternative. I rejected it on paper, because screens would then differ in what they show and hear.
