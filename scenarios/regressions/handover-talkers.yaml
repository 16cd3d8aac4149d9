# The talkers' round trip rises from 20 to 200 ms on a cell with room. Both must keep the floor.
name: handover-talkers
warmup_s: 8
duration_s: 18
devices: cell-island.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 5000, down_kbps: 5000, delay_ms: 10, jitter_ms: 0, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: group-1, duration_s: 16}
  - {at_s: 2, action: talk, devices: 2, talkgroup: group-2, duration_s: 15}
  - {at_s: 5, action: cell, name: cell, delay_ms: 100}
require:
  talk_floor_share: {min: 0.99}
