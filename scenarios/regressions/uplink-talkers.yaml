# Five routine talkers must not silence an emergency talker on a 260 kbps uplink.
name: uplink-talkers
warmup_s: 8
duration_s: 22
devices: cell-island.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 260, down_kbps: 5000, delay_ms: 10, jitter_ms: 0, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: group-1, duration_s: 20, emergency: true}
  - {at_s: 2, action: talk, devices: 2, talkgroup: group-2, duration_s: 19}
  - {at_s: 3, action: talk, devices: 3, talkgroup: group-3, duration_s: 18}
  - {at_s: 4, action: talk, devices: 4, talkgroup: group-4, duration_s: 17}
  - {at_s: 5, action: talk, devices: 5, talkgroup: group-5, duration_s: 16}
  - {at_s: 6, action: talk, devices: 6, talkgroup: group-6, duration_s: 15}
require:
  voice_emergency_share: {min: 0.95}
  connected_share: {min: 0.99}
