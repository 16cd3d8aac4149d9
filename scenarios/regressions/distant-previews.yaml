# Eight feeds overload a concourse. A viewer that stays refused must get previews.
name: distant-previews
warmup_s: 8
duration_s: 16
devices: concourse.csv
events:
  - {at_s: 0, action: jam, x_m: 80, y_m: 10, radius_m: 100, share: 0.85, duration_s: 16}
  - {at_s: 1, action: talk, devices: 24, talkgroup: all, duration_s: 15}
  - {at_s: 1, action: publish, devices: 1, duration_s: 15.0}
  - {at_s: 1, action: watch, devices: '46,1001', source: 1, duration_s: 15.0}
  - {at_s: 1.25, action: publish, devices: 2, duration_s: 14.75}
  - {at_s: 1.25, action: watch, devices: '46,1001', source: 2, duration_s: 14.75}
  - {at_s: 1.5, action: publish, devices: 3, duration_s: 14.5}
  - {at_s: 1.5, action: watch, devices: '46,1001', source: 3, duration_s: 14.5}
  - {at_s: 1.75, action: publish, devices: 4, duration_s: 14.25}
  - {at_s: 1.75, action: watch, devices: '46,1001', source: 4, duration_s: 14.25}
  - {at_s: 2, action: publish, devices: 5, duration_s: 14.0}
  - {at_s: 2, action: watch, devices: '46,1001', source: 5, duration_s: 14.0}
  - {at_s: 2.25, action: publish, devices: 6, duration_s: 13.75}
  - {at_s: 2.25, action: watch, devices: '46,1001', source: 6, duration_s: 13.75}
  - {at_s: 2.5, action: publish, devices: 7, duration_s: 13.5}
  - {at_s: 2.5, action: watch, devices: '46,1001', source: 7, duration_s: 13.5}
  - {at_s: 2.75, action: publish, devices: 8, duration_s: 13.25}
  - {at_s: 2.75, action: watch, devices: '46,1001', source: 8, duration_s: 13.25}
require:
  connected_share: {min: 0.99}
