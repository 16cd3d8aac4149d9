# Three levels, and a tunnel to an underground car park. The roster has gaps, so this scenario misses
# its limits until it is given the device file that `plan` writes: see docs/operating/planning.md.
name: levels
seed: 1
warmup_s: 15
duration_s: 40
devices: levels/devices.csv
walls: levels/walls.csv
profile: field
events:
  # The cut vertices of the stairs and of the tunnel fail in turn.
  - {at_s: 1, action: crash, devices: '28,16', down_s: 6}
  - {at_s: 2, action: alert, devices: '41,44,57', text: Check 1}
  - {at_s: 8, action: crash, devices: '33,45', down_s: 6}
  - {at_s: 9, action: alert, devices: '41,44,57', text: Check 2}
  - {at_s: 15, action: crash, devices: 46, down_s: 6}
  - {at_s: 16, action: alert, devices: '41,44,57', text: Check 3}
  - {at_s: 17, action: talk, devices: 57, talkgroup: all, duration_s: 3}
  - {at_s: 22, action: crash, devices: 47, down_s: 6}
  - {at_s: 23, action: alert, devices: '41,44,57', text: Check 4}
  - {at_s: 24, action: talk, devices: 58, talkgroup: all, duration_s: 3}
  - {at_s: 30, action: publish, devices: 57, duration_s: 10}
  - {at_s: 30, action: watch, devices: 58, source: 57, duration_s: 10}
require:
  # The crashed devices themselves account for 0.0153.
  connected_share: {min: 0.9847}
  voice_share: {min: 0.9}
  video_live_share: {min: 0.9}
