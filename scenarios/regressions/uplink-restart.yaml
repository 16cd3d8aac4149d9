# Viewers without radios restart during a feed, on an idle cell with a round trip of 60 ms. A join includes the boot.
name: uplink-restart
profile: field
duration_s: 12
devices: cell-100.csv
cells:
  - {name: bowl, x_m: 20, y_m: 25, radius_m: 200, up_kbps: 100000, down_kbps: 300000, delay_ms: 30, jitter_ms: 10, buffer_ms: 300, loss: 0.002}
events:
  - {at_s: 1, action: publish, devices: 1, duration_s: 11}
  - {at_s: 2, action: watch, devices: '2-20,1001', source: 1, duration_s: 10, spread_s: 0.5}
  - {at_s: 3, action: crash, devices: '2-9', down_s: 5}
require:
  video_join_max_ms: {max: 1500}
  video_live_share: {min: 0.97}
