# Routes must recover within 1 s from a surge on a poor radio that carries a feed.
name: surge-poor-radio
warmup_s: 8
duration_s: 10
devices: concourse.csv
radio: {signals: false, sense_range_m: 32, base_loss: 0.05, shadow_share: 0.06}
events:
  - {at_s: 1, action: publish, devices: 20, duration_s: 9}
  - {at_s: 1, action: watch, devices: '1-19,21-48,1001', source: 20, duration_s: 9}
  - {at_s: 2, action: ping, devices: 1-24, targets: 25-48, interval_s: 0.2, duration_s: 7}
  - {at_s: 4, action: move, devices: 1-24, by_m: [45, 0], scatter_m: 15, duration_s: 2}
require:
  route_outage_max_ms: {max: 1000}
  connected_share: {min: 0.9}
