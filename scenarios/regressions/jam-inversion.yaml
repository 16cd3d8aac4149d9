# Six feeds and a talker on a lossy radio without busy time must keep the loss order when a jam starts.
name: jam-inversion
warmup_s: 8
duration_s: 16
devices: ../huddle/devices.csv
walls: ../pemberton/walls.csv
patrol: {speed_mps: 1.0, radius_m: 3}
radio: {base_loss: 0.3, signals: false}
events:
  - {at_s: 1, action: publish, devices: '1220-1221,1225,1230,1237,1521', duration_s: 15}
  - {at_s: 2, action: talk, devices: 1536, talkgroup: all, duration_s: 14}
  - {at_s: 2, action: watch, devices: '1214,1518,1523,1534,1536', source: 1225, duration_s: 14, spread_s: 0.5}
  - {at_s: 2, action: watch, devices: '1214,1518,1523,1534,1536', source: 1230, duration_s: 14, spread_s: 0.5}
  - {at_s: 2, action: watch, devices: '1214,1518,1523,1534,1536', source: 1221, duration_s: 14, spread_s: 0.5}
  - {at_s: 2, action: watch, devices: '1214,1518,1523,1534,1536', source: 1220, duration_s: 14, spread_s: 0.5}
  - {at_s: 2, action: watch, devices: '1214,1518,1523,1534,1536', source: 1521, duration_s: 14, spread_s: 0.5}
  - {at_s: 2, action: watch, devices: '1214,1518,1523,1534,1536', source: 1237, duration_s: 14, spread_s: 0.5}
  - {at_s: 5, action: jam, x_m: 25, y_m: -85, radius_m: 60, share: 0.8, duration_s: 11}
require:
  shed_inversion_s: {max: 0}
  connected_share: {min: 0.99}
