# The cameras of refused feeds crash at 10 s. Their viewer must then be told unreachable.
name: stale-refusal
warmup_s: 8
duration_s: 24
devices: six-guards.csv
events:
  - {at_s: 0, action: jam, x_m: 0, y_m: 0, radius_m: 60, share: 0.93, duration_s: 10}
  - {at_s: 1, action: publish, devices: 1, duration_s: 23}
  - {at_s: 1, action: watch, devices: 6, source: 1, duration_s: 23}
  - {at_s: 2, action: publish, devices: 2, duration_s: 22}
  - {at_s: 2, action: watch, devices: 6, source: 2, duration_s: 22}
  - {at_s: 3, action: publish, devices: 3, duration_s: 21}
  - {at_s: 3, action: watch, devices: 6, source: 3, duration_s: 21}
  - {at_s: 4, action: publish, devices: 4, duration_s: 20}
  - {at_s: 4, action: watch, devices: 6, source: 4, duration_s: 20}
  - {at_s: 5, action: publish, devices: 5, duration_s: 19}
  - {at_s: 5, action: watch, devices: 6, source: 5, duration_s: 19}
  - {at_s: 10, action: crash, devices: 1-5}
require:
  connected_share: {min: 0.5}
