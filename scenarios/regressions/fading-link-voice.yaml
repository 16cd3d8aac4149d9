# A talker and a feed share a path of fading links. Speech must not be lost while video is carried.
name: fading-link-voice
warmup_s: 8
duration_s: 14
devices: single-file.csv
profile: field
events:
  - {at_s: 2, action: talk, devices: 1, talkgroup: all, duration_s: 11}
  - {at_s: 1, action: publish, devices: 15, duration_s: 13}
  - {at_s: 1, action: watch, devices: 1001, source: 15, duration_s: 13}
require:
  voice_worst_talker_share: {min: 0.8}
  video_live_share: {min: 0.9}
  connected_share: {min: 0.9}
