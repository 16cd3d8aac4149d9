# A guard watches an emergency and hears speech on an idle cell of 20 Mbps, with 40 ms of jitter each way.
# The jitter is no queue, so the base layer must arrive.
name: jittery-cell-viewer
warmup_s: 8
duration_s: 36
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 50, jitter_ms: 40, buffer_ms: 300, loss: 0}
events:
  - {at_s: 1, action: alert, devices: 2, text: Fight, emergency: true}
  - {at_s: 1, action: talk, devices: 1001, talkgroup: all, duration_s: 34}
  - {at_s: 1, action: publish, devices: 2, duration_s: 35}
  - {at_s: 1, action: watch, devices: 1, source: 2, duration_s: 35}
require:
  video_base_share: {min: 0.9}
  voice_share: {min: 0.99}
