# Three feeds on an 800 kbps downlink must not displace command's all-call.
name: downlink-all-call
warmup_s: 8
duration_s: 20
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 5000, down_kbps: 800, delay_ms: 10, jitter_ms: 0, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: publish, devices: 2, duration_s: 19, keyframe_scale: 3}
  - {at_s: 1, action: watch, devices: 1, source: 2, duration_s: 19}
  - {at_s: 2, action: publish, devices: 3, duration_s: 18, keyframe_scale: 3}
  - {at_s: 2, action: watch, devices: 1, source: 3, duration_s: 18}
  - {at_s: 3, action: publish, devices: 4, duration_s: 17, keyframe_scale: 3}
  - {at_s: 3, action: watch, devices: 1, source: 4, duration_s: 17}
  - {at_s: 4, action: talk, devices: 1001, talkgroup: all, duration_s: 15, emergency: true}
require:
  voice_emergency_share: {min: 0.99}
  connected_share: {min: 0.99}
