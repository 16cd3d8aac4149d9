# A camera's round trip rises from 20 to 200 ms on a cell with room. Its feed must continue.
name: handover-camera
warmup_s: 8
duration_s: 20
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 10, jitter_ms: 0, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 18}
  - {at_s: 1, action: publish, devices: 1, duration_s: 19}
  - {at_s: 1, action: watch, devices: 1001, source: 1, duration_s: 19}
  - {at_s: 9, action: cell, name: cell, delay_ms: 100}
require:
  video_base_share: {min: 0.97}
