# A cell that falls to 100 kbps must not cost the floor of a talker with an idle radio path to command.
name: choked-cell-beside-mesh
warmup_s: 8
duration_s: 18
devices: cell-chain.csv
radio: {one_way_share: 0}
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 5000, down_kbps: 5000, delay_ms: 20, jitter_ms: 0, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: group-1, duration_s: 16}
  - {at_s: 2, action: talk, devices: 2, talkgroup: group-2, duration_s: 15}
  - {at_s: 5, action: cell, name: cell, up_kbps: 100, down_kbps: 100}
require:
  talk_floor_share: {min: 0.99}
