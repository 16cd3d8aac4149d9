# Beside a pinned and a routine feed, an emergency must get its feed. The screen watches only that one.
name: pin-beside-emergency
warmup_s: 8
duration_s: 20
devices: six-guards.csv
events:
  - {at_s: 0, action: jam, x_m: 0, y_m: 0, radius_m: 60, share: 0.91, duration_s: 20}
  - {at_s: 1, action: publish, devices: 1, duration_s: 19}
  - {at_s: 1, action: watch, devices: 4, source: 1, duration_s: 19}
  - {at_s: 2, action: publish, devices: 2, duration_s: 18}
  - {at_s: 2, action: watch, devices: 4, source: 2, duration_s: 18}
  - {at_s: 5, action: pin, devices: 1001, source: 1, duration_s: 15}
  - {at_s: 7, action: alert, devices: 3, text: Help, emergency: true}
  - {at_s: 8, action: publish, devices: 3, duration_s: 12}
  - {at_s: 8, action: watch, devices: '4,1001', source: 3, duration_s: 12}
require:
  video_screen_live_share: {min: 0.8}
  connected_share: {min: 0.99}
