# Of twelve feeds on radios that sense farther than they decode, the excess must be refused, and not ruin the rest or a talker.
name: wide-sense-admission
warmup_s: 8
duration_s: 12
devices: concourse.csv
radio: {sense_range_m: 40, signals: false}
events:
  - {at_s: 2, action: talk, devices: 1, talkgroup: all, duration_s: 9}
  - {at_s: 1, action: publish, devices: 2, duration_s: 11.0}
  - {at_s: 1, action: watch, devices: [{nearest: 8, to: 2}, {role: screen}], source: 2, duration_s: 11.0}
  - {at_s: 1.25, action: publish, devices: 5, duration_s: 10.75}
  - {at_s: 1.25, action: watch, devices: [{nearest: 8, to: 5}, {role: screen}], source: 5, duration_s: 10.75}
  - {at_s: 1.5, action: publish, devices: 8, duration_s: 10.5}
  - {at_s: 1.5, action: watch, devices: [{nearest: 8, to: 8}, {role: screen}], source: 8, duration_s: 10.5}
  - {at_s: 1.75, action: publish, devices: 11, duration_s: 10.25}
  - {at_s: 1.75, action: watch, devices: [{nearest: 8, to: 11}, {role: screen}], source: 11, duration_s: 10.25}
  - {at_s: 2, action: publish, devices: 14, duration_s: 10.0}
  - {at_s: 2, action: watch, devices: [{nearest: 8, to: 14}, {role: screen}], source: 14, duration_s: 10.0}
  - {at_s: 2.25, action: publish, devices: 17, duration_s: 9.75}
  - {at_s: 2.25, action: watch, devices: [{nearest: 8, to: 17}, {role: screen}], source: 17, duration_s: 9.75}
  - {at_s: 2.5, action: publish, devices: 20, duration_s: 9.5}
  - {at_s: 2.5, action: watch, devices: [{nearest: 8, to: 20}, {role: screen}], source: 20, duration_s: 9.5}
  - {at_s: 2.75, action: publish, devices: 23, duration_s: 9.25}
  - {at_s: 2.75, action: watch, devices: [{nearest: 8, to: 23}, {role: screen}], source: 23, duration_s: 9.25}
  - {at_s: 3, action: publish, devices: 26, duration_s: 9.0}
  - {at_s: 3, action: watch, devices: [{nearest: 8, to: 26}, {role: screen}], source: 26, duration_s: 9.0}
  - {at_s: 3.25, action: publish, devices: 29, duration_s: 8.75}
  - {at_s: 3.25, action: watch, devices: [{nearest: 8, to: 29}, {role: screen}], source: 29, duration_s: 8.75}
  - {at_s: 3.5, action: publish, devices: 32, duration_s: 8.5}
  - {at_s: 3.5, action: watch, devices: [{nearest: 8, to: 32}, {role: screen}], source: 32, duration_s: 8.5}
  - {at_s: 3.75, action: publish, devices: 35, duration_s: 8.25}
  - {at_s: 3.75, action: watch, devices: [{nearest: 8, to: 35}, {role: screen}], source: 35, duration_s: 8.25}
require:
  video_served_feed_count: {min: 2}
  voice_share: {min: 0.95}
  connected_share: {min: 0.99}
