# pemberton-25-presses in one sector, which fits one machine as real processes.
name: sector-25-presses
seed: 1
warmup_s: 15
duration_s: 35
devices: ../sector/devices.csv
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
  - {at_s: 2, action: emergency, devices: 1569, duration_s: 32}
  - {at_s: 2, action: watch, devices: {nearest: 60, to: 1569, role: guard}, source: 1569, duration_s: 32, spread_s: 0.3}
  - {at_s: 8, action: emergency, devices: {nearest: 13, to: 1278, role: guard}, duration_s: 26, spread_s: 8}
  - {at_s: 8, action: emergency, devices: {nearest: 12, to: 1504, role: guard}, duration_s: 26, spread_s: 8}
  - {at_s: 14, action: alert, devices: 1552, text: 'Fight, need backup'}
  - {at_s: 14, action: publish, devices: 1552, duration_s: 20}
  - {at_s: 14, action: pin, devices: {role: screen}, source: 1552, duration_s: 20}
  - {at_s: 14, action: watch, devices: {nearest: 40, to: 1552, role: guard}, source: 1552, duration_s: 20, spread_s: 0.3}
require:
  connected_share: {min: 0.99}
