# A guard films and talks, and moves to a narrow cell with a buffer of 60 ms. Speech must outrank its feed.
name: shallow-cell-buffer
warmup_s: 8
duration_s: 26
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 15, jitter_ms: 4, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 24}
  - {at_s: 1, action: publish, devices: 1, duration_s: 25}
  - {at_s: 1, action: watch, devices: 1001, source: 1, duration_s: 25}
  - {at_s: 7, action: cell, name: cell, up_kbps: 400, delay_ms: 70, buffer_ms: 60}
require:
  voice_share: {min: 0.98}
