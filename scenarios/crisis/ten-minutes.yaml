# For ten minutes, 12 more of 203 guards press the emergency button every 40 s, and command gives three orders. An ordinary fight follows 5 s after the end.
# No two waves share a guard, so a wave that degrades lowers the feed shares and the worst talker's.
name: ten-minutes
seed: 1
duration_s: 625
devices: ten-minutes.csv
profile: field
patrol: {speed_mps: 1.0, radius_m: 3}
events:
  - {at_s: 0, action: wall, devices: {role: screen}, duration_s: 624}
  - {at_s: 2, action: emergency, devices: '4,7-8,13,160,165,167,170,172-173,176,180', duration_s: 45, spread_s: 8}
  - {at_s: 42, action: emergency, devices: '2,11,14,16,111,116-117,121,197,200,202-203', duration_s: 45, spread_s: 8}
  - {at_s: 82, action: emergency, devices: '67-68,71,74,128,131-132,134,150,153,156,164', duration_s: 45, spread_s: 8}
  - {at_s: 102, action: order, devices: 204, text: Hold your post 1, talkgroup: all}
  - {at_s: 122, action: emergency, devices: '5-6,15,19,46,49,53,56,155,161-162,169', duration_s: 45, spread_s: 8}
  - {at_s: 162, action: emergency, devices: '24,26,28-29,44,47,50,57,75,78,82-83', duration_s: 45, spread_s: 8}
  - {at_s: 202, action: emergency, devices: '10,12,17,20,60,62,65,73,115,118-119,126', duration_s: 45, spread_s: 8}
  - {at_s: 242, action: emergency, devices: '35,38,42-43,90-91,93,98,101,103,107,114', duration_s: 45, spread_s: 8}
  - {at_s: 282, action: emergency, devices: '3,9,18,22,96,99,105,109,130,133,135,139', duration_s: 45, spread_s: 8}
  - {at_s: 302, action: order, devices: 204, text: Hold your post 2, talkgroup: all}
  - {at_s: 322, action: emergency, devices: '80-81,84-87,92,94-95,97,100,106', duration_s: 45, spread_s: 8}
  - {at_s: 362, action: emergency, devices: '137,140,143-144,146-149,159,166,168,175', duration_s: 45, spread_s: 8}
  - {at_s: 402, action: emergency, devices: '171,174,178-179,181-182,184-186,188,192-193', duration_s: 45, spread_s: 8}
  - {at_s: 442, action: emergency, devices: '31,33,37,40,55,58,61,64,102,104,108,113', duration_s: 45, spread_s: 8}
  - {at_s: 482, action: emergency, devices: '112,122,124,127,129,136,138,142,177,183,189,194', duration_s: 45, spread_s: 8}
  - {at_s: 502, action: order, devices: 204, text: Hold your post 3, talkgroup: all}
  - {at_s: 522, action: emergency, devices: '21,27,32,36,76,79,88-89,187,190,195,198', duration_s: 45, spread_s: 8}
  - {at_s: 562, action: emergency, devices: '23,30,34,39,59,63,66,69,163,196,199,201', duration_s: 40, spread_s: 8}
  - {at_s: 607, action: alert, devices: 191, text: Fight}
  - {at_s: 607, action: publish, devices: 191, duration_s: 16}
  - {at_s: 607, action: watch, devices: [{nearest: 60, to: 191, role: guard}, {role: screen}], source: 191, duration_s: 16, spread_s: 0.3}
  - {at_s: 608, action: talk, devices: 191, talkgroup: zone-3, duration_s: 5}
require:
  video_served_feed_share: {min: 0.83}
  video_visible_feed_share: {min: 0.99}
  voice_emergency_share: {min: 0.93}
  order_confirm_share: {min: 0.99}
  video_last_feed_join_max_ms: {max: 1000}
  video_last_feed_freeze_max_ms: {max: 1000}
  talk_floor_share: {min: 0.99}
  connected_share: {min: 0.99}
