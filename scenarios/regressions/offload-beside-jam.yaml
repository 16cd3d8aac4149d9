# Cameras whose radio path to command is full must reach it over a choked cell. The radio alone serves four of six.
name: offload-beside-jam
warmup_s: 10
duration_s: 26
devices: offload-corridor.csv
profile: field
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
events:
  - {at_s: 0, action: jam, x_m: 60, y_m: 9, radius_m: 25, share: 0.6, duration_s: 26}
  - {at_s: 2, action: publish, devices: 1, duration_s: 23}
  - {at_s: 2, action: watch, devices: 1001, source: 1, duration_s: 23}
  - {at_s: 3, action: publish, devices: 3, duration_s: 22}
  - {at_s: 3, action: watch, devices: 1001, source: 3, duration_s: 22}
  - {at_s: 4, action: publish, devices: 5, duration_s: 21}
  - {at_s: 4, action: watch, devices: 1001, source: 5, duration_s: 21}
  - {at_s: 5, action: publish, devices: 7, duration_s: 20}
  - {at_s: 5, action: watch, devices: 1001, source: 7, duration_s: 20}
  - {at_s: 6, action: publish, devices: 9, duration_s: 19}
  - {at_s: 6, action: watch, devices: 1001, source: 9, duration_s: 19}
  - {at_s: 7, action: publish, devices: 11, duration_s: 18}
  - {at_s: 7, action: watch, devices: 1001, source: 11, duration_s: 18}
require:
  video_served_feed_count: {min: 5}
  video_screen_live_share: {min: 0.9}
