# 25 emergency presses at four gates within 8 s, between two fights. Both command posts pin the second fight. Sized for real processes.
name: pemberton-25-presses
seed: 1
warmup_s: 15
duration_s: 35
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
  - {at_s: 0, action: wall, devices: {role: screen}, duration_s: 34}
  - {at_s: 2, action: emergency, devices: 1310, duration_s: 32}
  - {at_s: 2, action: watch, devices: {nearest: 150, to: 1310, role: guard}, source: 1310, duration_s: 32, spread_s: 0.3}
  - {at_s: 8, action: emergency, devices: '5,10,13,21,37,156,190', duration_s: 26, spread_s: 8}
  - {at_s: 8, action: emergency, devices: '2228,2231-2232,2236,2241,2246', duration_s: 26, spread_s: 8}
  - {at_s: 8, action: emergency, devices: '1703,1719,1722,1733,1741,1868', duration_s: 26, spread_s: 8}
  - {at_s: 8, action: emergency, devices: '506,723,745-746,753,760', duration_s: 26, spread_s: 8}
  - {at_s: 8, action: alert, devices: 2405, text: Update from the south post, count: 22, interval_s: 1}
  - {at_s: 14, action: alert, devices: 993, text: 'Fight, need backup'}
  - {at_s: 14, action: publish, devices: 993, duration_s: 20}
  - {at_s: 14, action: pin, devices: {role: screen}, source: 993, duration_s: 20}
  - {at_s: 14, action: watch, devices: {nearest: 40, to: 993, role: guard}, source: 993, duration_s: 20, spread_s: 0.3}
require:
  video_visible_feed_share: {min: 1}
  connected_share: {min: 0.99}
