# Two routine feeds must not break the pinned one on an 800 kbps downlink, where two base layers fit.
name: downlink-pin
warmup_s: 8
duration_s: 20
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 5000, down_kbps: 800, delay_ms: 10, jitter_ms: 0, buffer_ms: 600, loss: 0}
events:
  - {at_s: 0.5, action: pin, devices: 1001, source: 2, duration_s: 19.5}
  - {at_s: 1, action: publish, devices: 2, duration_s: 19}
  - {at_s: 1, action: watch, devices: 1, source: 2, duration_s: 19}
  - {at_s: 2, action: publish, devices: 3, duration_s: 18}
  - {at_s: 2, action: watch, devices: 1, source: 3, duration_s: 18}
  - {at_s: 3, action: publish, devices: 4, duration_s: 17}
  - {at_s: 3, action: watch, devices: 1, source: 4, duration_s: 17}
require:
  video_served_feed_count: {min: 1}
  connected_share: {min: 0.99}
