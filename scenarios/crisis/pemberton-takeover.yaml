# The south post and its relay lose power during three feeds and emergency calls on its side. The north post, 206 m away, carries on.
name: pemberton-takeover
seed: 1
duration_s: 30
devices: ../pemberton/two-posts.csv
walls: ../pemberton/walls.csv
patrol: {speed_mps: 1.0, radius_m: 3}
cells:
  - {name: north, x_m: 0, y_m: 150, radius_m: 220, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
  - {name: south, x_m: 0, y_m: -150, radius_m: 220, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
  - {name: west, x_m: -200, y_m: 0, radius_m: 220, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
  - {name: east, x_m: 150, y_m: 0, radius_m: 220, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
dead_zones:
  - {x1_m: 178, y1_m: -60, x2_m: 350, y2_m: 60}
  - {x1_m: -305, y1_m: -65, x2_m: -200, y2_m: 65}
profile: field
events:
  - {at_s: 0, action: wall, devices: {role: screen}, duration_s: 29}
  - {at_s: 2, action: emergency, devices: 993, duration_s: 27}
  - {at_s: 2, action: watch, devices: {nearest: 40, to: 993, role: guard}, source: 993, duration_s: 27, spread_s: 0.3}
  - {at_s: 4, action: emergency, devices: 755, duration_s: 25}
  - {at_s: 4, action: watch, devices: {nearest: 40, to: 755, role: guard}, source: 755, duration_s: 25, spread_s: 0.3}
  - {at_s: 6, action: emergency, devices: 1134, duration_s: 23}
  - {at_s: 6, action: watch, devices: {nearest: 40, to: 1134, role: guard}, source: 1134, duration_s: 23, spread_s: 0.3}
  - {at_s: 13, action: talk, devices: 993, talkgroup: emergency-993, duration_s: 15, emergency: true}
  - {at_s: 15, action: crash, devices: '2401-2430,2461'}
require:
  video_served_feed_count: {min: 3}
  video_freeze_max_ms: {max: 1500}
  voice_gap_max_ms: {max: 1500}
  talk_floor_share: {min: 0.99}
  connected_share: {min: 0.99}
