# A guard watches a feed and hears speech on a narrow cell with a buffer of 60 ms. Speech must outrank the feed.
name: shallow-cell-buffer-viewer
warmup_s: 8
duration_s: 36
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 450, delay_ms: 95, jitter_ms: 0, buffer_ms: 60, loss: 0}
events:
  - {at_s: 1, action: alert, devices: 2, text: Fight, emergency: true}
  - {at_s: 1, action: talk, devices: 1001, talkgroup: all, duration_s: 34}
  - {at_s: 1, action: publish, devices: 2, duration_s: 35}
  - {at_s: 1, action: watch, devices: 1, source: 2, duration_s: 35}
require:
  voice_share: {min: 0.98}
