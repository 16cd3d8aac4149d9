# Twelve cameras with 20 viewers each must not cost a talker its speech on a lossy, jammed radio; feasible: without video, all of it arrives.
name: jammed-cameras-voice
warmup_s: 8
duration_s: 10
devices: concourse.csv
radio: {sense_range_m: 40, base_loss: 0.2}
events:
  - {at_s: 0, action: jam, x_m: 0, y_m: 0, radius_m: 60, share: 0.8, duration_s: 10}
  - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 8}
  - {at_s: 2, action: publish, devices: 2, duration_s: 8.0}
  - {at_s: 2, action: watch, devices: [{nearest: 20, to: 2}, {role: screen}], source: 2, duration_s: 8.0}
  - {at_s: 2.1, action: publish, devices: 5, duration_s: 7.9}
  - {at_s: 2.1, action: watch, devices: [{nearest: 20, to: 5}, {role: screen}], source: 5, duration_s: 7.9}
  - {at_s: 2.2, action: publish, devices: 8, duration_s: 7.8}
  - {at_s: 2.2, action: watch, devices: [{nearest: 20, to: 8}, {role: screen}], source: 8, duration_s: 7.8}
  - {at_s: 2.3, action: publish, devices: 11, duration_s: 7.7}
  - {at_s: 2.3, action: watch, devices: [{nearest: 20, to: 11}, {role: screen}], source: 11, duration_s: 7.7}
  - {at_s: 2.4, action: publish, devices: 14, duration_s: 7.6}
  - {at_s: 2.4, action: watch, devices: [{nearest: 20, to: 14}, {role: screen}], source: 14, duration_s: 7.6}
  - {at_s: 2.5, action: publish, devices: 17, duration_s: 7.5}
  - {at_s: 2.5, action: watch, devices: [{nearest: 20, to: 17}, {role: screen}], source: 17, duration_s: 7.5}
  - {at_s: 2.6, action: publish, devices: 20, duration_s: 7.4}
  - {at_s: 2.6, action: watch, devices: [{nearest: 20, to: 20}, {role: screen}], source: 20, duration_s: 7.4}
  - {at_s: 2.7, action: publish, devices: 23, duration_s: 7.3}
  - {at_s: 2.7, action: watch, devices: [{nearest: 20, to: 23}, {role: screen}], source: 23, duration_s: 7.3}
  - {at_s: 2.8, action: publish, devices: 26, duration_s: 7.2}
  - {at_s: 2.8, action: watch, devices: [{nearest: 20, to: 26}, {role: screen}], source: 26, duration_s: 7.2}
  - {at_s: 2.9, action: publish, devices: 29, duration_s: 7.1}
  - {at_s: 2.9, action: watch, devices: [{nearest: 20, to: 29}, {role: screen}], source: 29, duration_s: 7.1}
  - {at_s: 3, action: publish, devices: 32, duration_s: 7.0}
  - {at_s: 3, action: watch, devices: [{nearest: 20, to: 32}, {role: screen}], source: 32, duration_s: 7.0}
  - {at_s: 3.1, action: publish, devices: 35, duration_s: 6.9}
  - {at_s: 3.1, action: watch, devices: [{nearest: 20, to: 35}, {role: screen}], source: 35, duration_s: 6.9}
require:
  voice_share: {min: 0.98}
  connected_share: {min: 0.99}
