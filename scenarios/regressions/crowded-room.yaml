# One feed and one talker among 150 guards that all hear each other: a smaller muster-room.yaml.
name: crowded-room
warmup_s: 8
duration_s: 10
devices: crowded-room.csv
events:
  - {at_s: 1, action: publish, devices: 1, duration_s: 9}
  - {at_s: 2, action: watch, devices: '2-150,1001', source: 1, duration_s: 8, spread_s: 0.5}
  - {at_s: 3, action: talk, devices: 1, talkgroup: all, duration_s: 6}
  - {at_s: 4, action: alert, devices: 131-150, text: Here, spread_s: 2}
require:
  video_live_share: {min: 0.97}
  voice_share: {min: 0.95}
