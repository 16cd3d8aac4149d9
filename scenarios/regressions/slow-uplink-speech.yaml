# A camera whose base layer exceeds a guard's only uplink must not displace that guard's emergency speech.
name: slow-uplink-speech
warmup_s: 8
duration_s: 24
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 300, down_kbps: 5000, delay_ms: 10, jitter_ms: 0, buffer_ms: 2000, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 22, emergency: true}
  - {at_s: 3, action: publish, devices: 1, duration_s: 21, keyframe_scale: 2}
  - {at_s: 3, action: watch, devices: 1001, source: 1, duration_s: 21}
require:
  voice_emergency_share: {min: 0.98}
  connected_share: {min: 0.99}
