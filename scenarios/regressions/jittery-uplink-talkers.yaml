# Three talkers on a cell with room and much jitter must all keep the floor.
name: jittery-uplink-talkers
warmup_s: 8
duration_s: 18
devices: cell-island.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 5000, down_kbps: 5000, delay_ms: 50, jitter_ms: 110, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: group-1, duration_s: 16}
  - {at_s: 2, action: talk, devices: 2, talkgroup: group-2, duration_s: 15}
  - {at_s: 3, action: talk, devices: 3, talkgroup: group-3, duration_s: 14}
require:
  talk_floor_share: {min: 0.99}
  connected_share: {min: 0.99}
