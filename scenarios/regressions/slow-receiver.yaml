# Three feeds for one viewer. Its test limits reception to 800 kbps, where two base layers fit.
name: slow-receiver
warmup_s: 8
duration_s: 14
devices: six-guards.csv
events:
  - {at_s: 1, action: publish, devices: 1, duration_s: 13}
  - {at_s: 1, action: watch, devices: 4, source: 1, duration_s: 13}
  - {at_s: 2, action: publish, devices: 2, duration_s: 12}
  - {at_s: 2, action: watch, devices: 4, source: 2, duration_s: 12}
  - {at_s: 3, action: publish, devices: 3, duration_s: 11}
  - {at_s: 3, action: watch, devices: 4, source: 3, duration_s: 11}
require:
  video_served_feed_count: {min: 1}
  connected_share: {min: 0.99}
