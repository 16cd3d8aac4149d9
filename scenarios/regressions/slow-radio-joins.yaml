# Viewers on a 6 Mbps radio must join one feed within 1 s.
name: slow-radio-joins
warmup_s: 8
duration_s: 8
devices: concourse.csv
profile: field
radio: {broadcast_mbps: 6}
events:
  - {at_s: 1, action: publish, devices: 1, duration_s: 7}
  - {at_s: 2, action: watch, devices: '2-48,1001', source: 1, duration_s: 6, spread_s: 3}
require:
  video_join_max_ms: {max: 1000}
  connected_share: {min: 0.99}
