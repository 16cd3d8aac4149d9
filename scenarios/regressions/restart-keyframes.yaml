# Viewers of three feeds restart together. The others must not freeze, and they must rejoin within 1 s.
name: restart-keyframes
warmup_s: 8
duration_s: 12
devices: concourse.csv
profile: field
events:
  - {at_s: 1, action: publish, devices: 8, duration_s: 11.0, keyframe_scale: 3}
  - {at_s: 1, action: watch, devices: '10-30,1001', source: 8, duration_s: 11.0}
  - {at_s: 1.5, action: publish, devices: 32, duration_s: 10.5, keyframe_scale: 3}
  - {at_s: 1.5, action: watch, devices: '10-30,1001', source: 32, duration_s: 10.5}
  - {at_s: 2, action: publish, devices: 35, duration_s: 10.0, keyframe_scale: 3}
  - {at_s: 2, action: watch, devices: '10-30,1001', source: 35, duration_s: 10.0}
  - {at_s: 5, action: crash, devices: '10,12,13,15,16,18,19,21,22,24', down_s: 2}
require:
  video_join_max_ms: {max: 1000}
  video_freeze_max_ms: {max: 1500}
