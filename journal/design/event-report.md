# The event report

## Problem

The simulator explains every run, but a real event left only a recording and counters. A pilot needs the same answers, and getting them must not cost airtime.

## Decision: the recorder's view, and no new message

| Option | Verdict |
|---|---|
| Viewers send their freezes to command. | Not built. It would cover handhelds, but sends most when the radio is worst. |
| Every screen keeps a log, which the command merges. | Not built. It needs a second store and a way to collect it. Acknowledgements of all screens are already in the alert log, and the recorder watches every emergency and pin. |
| Read the recording. | Chosen. The recorder adds three local records: an outage in roll call, its request for a feed, and the arrival of a picture after a wait. |

The report's code sends nothing and changes nothing in the core, so it cannot move a simulated score. The price is that it says nothing of handheld viewers or of voice.

The page shares the simulator's style sheet, escaping, charts and thresholds (0.5 s for a freeze, 1 s for a first picture). It cannot share the checker, which needs the
emulator's knowledge of links and faults, or the map, which needs a scenario.

**One pass, without frames in memory.** The export's merge of live and uploaded frames would give exact gaps, but holds every frame: 2.6 million for six feeds over
4 hours. The report keeps only spans and the devices' own lists of clips. A generated recording of that size (12 GB, 58,000 alerts, 5,500 outages) took 16.6, 19.9, 17.0
and 18.4 s of wall-clock time and 660 MB, from the page cache of a 32-core host with a load of about 20. Its page has 550 kB.

## Checked against the checker

One run of 16 node processes on the ideal profile, with the screen's scripted client as an independent viewer:

| Event | Scenario or checker | Report |
|---|---|---|
| Camera 1 s after an emergency, then a join of 98 ms | 1.098 s | 1.095 s |
| Camera 2 s after another, then a join of 83 ms | 2.083 s | 2.068 s |
| Freeze in a 3 s partition | 3.42 s | 3.47 s |
| Freeze in a 42 s partition | 42.54 s | 42.62 s |
| That partition in roll call | 42 s | 43.1 s |
| Alert raised 34 s before that partition ended | over 34 s | arrived after 34.5 s |

A freeze is slightly long, because it starts at the last frame's capture and ends at the next one's arrival.

## Traps

- A feed expires 13 s after its source is cut off, which would cap every freeze. If the next frame's number shows that the camera ran on, the freeze extends to it. Otherwise it is shown as a lower bound.
- A restarted recorder finds every device silent since before its downtime. Outages are cut at the recorder's gaps, and what is then under 28 s is dropped.
- The first version counted no device as missing at the end of the real run, although one had crashed. Its outage ended on the smoothed recording clock and the period on the wall clock.
  Handwritten recordings have no jitter, so only the real run showed it.
