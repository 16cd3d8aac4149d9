# panic-voice with real presses, and a wall and handhelds that select their own channels.
name: panic-pages
seed: 1
duration_s: 20
devices: panic-pages.csv
profile: field
patrol: {speed_mps: 1.0, radius_m: 3}
events:
  - {at_s: 0, action: wall, devices: {role: screen}, duration_s: 19}
  - {at_s: 1, action: emergency, devices: 191, duration_s: 18}
  - {at_s: 1.15, action: watch, devices: '86,90,93-94,96-97,99,101-105,107-108,111,115-116,118,120,122-124,126-127,132-133,135-136,140-143,145,148-149,151,157-160,166-167,169,176,182-183,185-190,192,194-198,201-202', source: 191, duration_s: 17.85, spread_s: 0.3}
  - {at_s: 3, action: emergency, devices: '2,3,4,9,13,14,15,19,20,21,24,27,29,31,34,35,36,38,41,42,43,47,48,51,52,56,57,58,59,60,62,63,64,66,70,72,73,74,75,78,79,85,87,88,89,91,92,95,98,100,106,109,110,112,113,114,117,119,121,125,128,129,130,131,134,137,138,139,144,146,147,150,152,153,154,155,156,161,162,163,164,165,168,170,171,172,173,174,175,177,178,179,180,181,184,193,199,200,203', duration_s: 16, spread_s: 5}
require:
  voice_share: {min: 0.97}
  voice_worst_talker_share: {min: 0.9}
  alert_reach_max_ms: {max: 5000}
  connected_share: {min: 0.99}
