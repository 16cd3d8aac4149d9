# 32 talkers on 32 talkgroups in one room, on a 6 Mbps radio. Each must be heard or refused.
name: room-talkers
warmup_s: 8
duration_s: 9
devices: room-talkers.csv
profile: field
radio: {broadcast_mbps: 6}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: group-1, duration_s: 7.0}
  - {at_s: 1.1, action: talk, devices: 2, talkgroup: group-2, duration_s: 6.9}
  - {at_s: 1.2, action: talk, devices: 3, talkgroup: group-3, duration_s: 6.8}
  - {at_s: 1.3, action: talk, devices: 4, talkgroup: group-4, duration_s: 6.7}
  - {at_s: 1.4, action: talk, devices: 5, talkgroup: group-5, duration_s: 6.6}
  - {at_s: 1.5, action: talk, devices: 6, talkgroup: group-6, duration_s: 6.5}
  - {at_s: 1.6, action: talk, devices: 7, talkgroup: group-7, duration_s: 6.4}
  - {at_s: 1.7, action: talk, devices: 8, talkgroup: group-8, duration_s: 6.3}
  - {at_s: 1.8, action: talk, devices: 9, talkgroup: group-9, duration_s: 6.2}
  - {at_s: 1.9, action: talk, devices: 10, talkgroup: group-10, duration_s: 6.1}
  - {at_s: 2, action: talk, devices: 11, talkgroup: group-11, duration_s: 6.0}
  - {at_s: 2.1, action: talk, devices: 12, talkgroup: group-12, duration_s: 5.9}
  - {at_s: 2.2, action: talk, devices: 13, talkgroup: group-13, duration_s: 5.8}
  - {at_s: 2.3, action: talk, devices: 14, talkgroup: group-14, duration_s: 5.7}
  - {at_s: 2.4, action: talk, devices: 15, talkgroup: group-15, duration_s: 5.6}
  - {at_s: 2.5, action: talk, devices: 16, talkgroup: group-16, duration_s: 5.5}
  - {at_s: 2.6, action: talk, devices: 17, talkgroup: group-17, duration_s: 5.4}
  - {at_s: 2.7, action: talk, devices: 18, talkgroup: group-18, duration_s: 5.3}
  - {at_s: 2.8, action: talk, devices: 19, talkgroup: group-19, duration_s: 5.2}
  - {at_s: 2.9, action: talk, devices: 20, talkgroup: group-20, duration_s: 5.1}
  - {at_s: 3, action: talk, devices: 21, talkgroup: group-21, duration_s: 5.0}
  - {at_s: 3.1, action: talk, devices: 22, talkgroup: group-22, duration_s: 4.9}
  - {at_s: 3.2, action: talk, devices: 23, talkgroup: group-23, duration_s: 4.8}
  - {at_s: 3.3, action: talk, devices: 24, talkgroup: group-24, duration_s: 4.7}
  - {at_s: 3.4, action: talk, devices: 25, talkgroup: group-25, duration_s: 4.6}
  - {at_s: 3.5, action: talk, devices: 26, talkgroup: group-26, duration_s: 4.5}
  - {at_s: 3.6, action: talk, devices: 27, talkgroup: group-27, duration_s: 4.4}
  - {at_s: 3.7, action: talk, devices: 28, talkgroup: group-28, duration_s: 4.3}
  - {at_s: 3.8, action: talk, devices: 29, talkgroup: group-29, duration_s: 4.2}
  - {at_s: 3.9, action: talk, devices: 30, talkgroup: group-30, duration_s: 4.1}
  - {at_s: 4, action: talk, devices: 31, talkgroup: group-31, duration_s: 4.0}
  - {at_s: 4, action: talk, devices: 32, talkgroup: group-32, duration_s: 4, emergency: true}
require:
  voice_worst_talker_share: {min: 0.8}
  voice_emergency_share: {min: 0.95}
  connected_share: {min: 0.99}
