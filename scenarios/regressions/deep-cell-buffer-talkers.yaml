# Four talk, and their uplink falls to room for two, behind a buffer of 3 s. The later ones must lose the floor.
name: deep-cell-buffer-talkers
warmup_s: 8
duration_s: 30
devices: cell-island.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 15, jitter_ms: 0, buffer_ms: 3000, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: group-1, duration_s: 26}
  - {at_s: 1.5, action: talk, devices: 2, talkgroup: group-2, duration_s: 26}
  - {at_s: 2, action: talk, devices: 3, talkgroup: group-3, duration_s: 26}
  - {at_s: 2.5, action: talk, devices: 4, talkgroup: group-4, duration_s: 26}
  - {at_s: 6, action: cell, name: cell, up_kbps: 135}
require:
  talk_floor_share: {max: 0.8}
