# A viewer is handed over to a slower cell that has room for one feed. Its speech must lose nothing to video.
name: narrow-handover-speech
warmup_s: 8
duration_s: 26
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 10, jitter_ms: 0, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1001, talkgroup: all, duration_s: 24}
  - {at_s: 1, action: publish, devices: 2, duration_s: 25}
  - {at_s: 1, action: watch, devices: 1, source: 2, duration_s: 25}
  - {at_s: 3, action: publish, devices: 3, duration_s: 23}
  - {at_s: 3, action: watch, devices: 1, source: 3, duration_s: 23}
  - {at_s: 5, action: publish, devices: 4, duration_s: 21}
  - {at_s: 5, action: watch, devices: 1, source: 4, duration_s: 21}
  - {at_s: 9, action: cell, name: cell, delay_ms: 80, down_kbps: 600}
require:
  voice_share: {min: 0.98}
