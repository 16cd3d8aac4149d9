# A guard raises an emergency, films and talks. Its round trip rises from 40 to 190 ms on a cell of 1 Mbps.
# The base layer and the speech need half of that, so both must arrive.
name: long-narrow-cell-camera
warmup_s: 8
duration_s: 42
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 20, jitter_ms: 0, buffer_ms: 300, loss: 0}
events:
  - {at_s: 1, action: alert, devices: 1, text: Fight, emergency: true}
  - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 40}
  - {at_s: 1, action: publish, devices: 1, duration_s: 41}
  - {at_s: 1, action: watch, devices: 1001, source: 1, duration_s: 41}
  - {at_s: 7, action: cell, name: cell, up_kbps: 1000, delay_ms: 95}
require:
  video_base_share: {min: 0.85}
  voice_share: {min: 0.98}
