# A guard watches a feed and hears speech, and its jittery cell is narrow for 6 of 42 s. The base layer must return with the capacity.
name: recovering-cell-viewer
warmup_s: 8
duration_s: 43
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 70, jitter_ms: 40, buffer_ms: 1000, loss: 0}
events:
  - {at_s: 1, action: alert, devices: 2, text: Fight, emergency: true}
  - {at_s: 1, action: talk, devices: 1001, talkgroup: all, duration_s: 41}
  - {at_s: 1, action: publish, devices: 2, duration_s: 42}
  - {at_s: 1, action: watch, devices: 1, source: 2, duration_s: 42}
  - {at_s: 20, action: cell, name: cell, down_kbps: 300}
  - {at_s: 26, action: cell, name: cell, down_kbps: 20000}
require:
  video_base_share: {min: 0.75}
