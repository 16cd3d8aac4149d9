# Routes along a loaded single file must recover within 1 s.
name: single-file-routes
warmup_s: 8
duration_s: 14
devices: single-file.csv
profile: field
events:
  - {at_s: 2, action: ping, devices: 1, targets: 1001, interval_s: 0.2, duration_s: 11}
  - {at_s: 1, action: publish, devices: 5, duration_s: 13}
  - {at_s: 1, action: watch, devices: 1001, source: 5, duration_s: 13}
require:
  route_outage_max_ms: {max: 1000}
  connected_share: {min: 0.9}
