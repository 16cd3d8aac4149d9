# Command's feed must resume within 1 s after a link on its path fades.
name: break-freeze
warmup_s: 8
duration_s: 10
devices: single-file.csv
profile: field
events:
  - {at_s: 1, action: publish, devices: 10, duration_s: 9}
  - {at_s: 1, action: watch, devices: 1001, source: 10, duration_s: 9}
require:
  video_freeze_max_ms: {max: 1000}
  connected_share: {min: 0.9}
