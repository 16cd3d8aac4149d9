# A viewer's round trip rises from 30 to 150 ms, and its cell then narrows. Speech must outrank its feeds.
name: narrow-cell-after-handover
warmup_s: 8
duration_s: 30
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 15, jitter_ms: 0, buffer_ms: 2000, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1001, talkgroup: all, duration_s: 28}
  - {at_s: 1, action: publish, devices: 2, duration_s: 29}
  - {at_s: 1, action: watch, devices: 1, source: 2, duration_s: 29}
  - {at_s: 2, action: publish, devices: 3, duration_s: 28}
  - {at_s: 2, action: watch, devices: 1, source: 3, duration_s: 28}
  - {at_s: 4, action: cell, name: cell, delay_ms: 75}
  - {at_s: 8, action: cell, name: cell, down_kbps: 400}
  - {at_s: 9, action: alert, devices: 1001, text: Check the gate, count: 7, interval_s: 2.3}
require:
  voice_share: {min: 0.97}
