# The first 25 s of match-night-field.yaml. While three feeds run, command sends everyone a photo.
name: match-night-photo
seed: 1
warmup_s: 15
duration_s: 25
devices: pemberton/devices.csv
walls: pemberton/walls.csv
patrol: {speed_mps: 1.0, radius_m: 3}
cells:
  - {name: north, x_m: 0, y_m: 150, radius_m: 220, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
  - {name: south, x_m: 0, y_m: -150, radius_m: 220, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
  - {name: west, x_m: -200, y_m: 0, radius_m: 220, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
  - {name: east, x_m: 150, y_m: 0, radius_m: 220, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
dead_zones:
  - {x1_m: 178, y1_m: -60, x2_m: 350, y2_m: 60}
  - {x1_m: -305, y1_m: -65, x2_m: -200, y2_m: 65}
profile: field
events:
  - {at_s: 1.63, action: alert, devices: 1705, text: Queue building at my post}
  - {at_s: 3, action: alert, devices: 1310, text: 'Fight, need backup'}
  - {at_s: 3, action: publish, devices: 1310, duration_s: 50}
  - {at_s: 3, action: watch, devices: '867-871,873,879-881,883,886-887,889,893-896,900-902,904,1035,1039-1042,1045,1047,1050-1051,1053,1056-1058,1061-1062,1064,1068,1070,1072-1075,1077-1085,1087-1090,1092-1095,1147-1158,1160,1301-1308,1312,1314-1316,1318-1328,1330-1357,1367-1369,1380,1382-1383,1385-1388,1390,1392-1398,1401-1408,2401-2460', source: 1310, duration_s: 50, spread_s: 0.5}
  - {at_s: 4, action: talk, devices: 1310, talkgroup: zone-22, duration_s: 4}
  - {at_s: 4.42, action: talk, devices: 1046, talkgroup: zone-17, duration_s: 3}
  - {at_s: 5.34, action: talk, devices: 999, talkgroup: zone-16, duration_s: 2}
  - {at_s: 6.0, action: talk, devices: 49, talkgroup: zone-1, duration_s: 4}
  - {at_s: 6.59, action: talk, devices: 426, talkgroup: zone-6, duration_s: 5}
  - {at_s: 6.88, action: alert, devices: 869, text: Queue building at my post}
  - {at_s: 7.94, action: alert, devices: 869, text: Queue building at my post}
  - {at_s: 8.08, action: talk, devices: 2058, talkgroup: zone-34, duration_s: 4}
  - {at_s: 9.58, action: talk, devices: 1055, talkgroup: zone-17, duration_s: 4}
  - {at_s: 10, action: alert, devices: 2314, text: 'Fight, need backup'}
  - {at_s: 10, action: publish, devices: 2314, duration_s: 40}
  - {at_s: 10, action: watch, devices: '2131,2133-2136,2139-2140,2144-2145,2147-2149,2152-2153,2156,2160,2162,2165,2170,2174,2205-2206,2213,2217,2220,2223,2225,2227,2229-2230,2232-2233,2236,2238-2242,2244-2248,2250-2272,2274-2278,2280,2283-2284,2288,2294,2299-2313,2315-2339,2359-2363,2370-2371,2374-2400,2401-2460', source: 2314, duration_s: 40, spread_s: 0.5}
  - {at_s: 10.66, action: alert, devices: 1416, text: Queue building at my post}
  - {at_s: 11, action: talk, devices: 2314, talkgroup: zone-39, duration_s: 4}
  - {at_s: 11.55, action: alert, devices: 2271, text: Queue building at my post}
  - {at_s: 12.47, action: talk, devices: 2260, talkgroup: zone-38, duration_s: 4}
  - {at_s: 15.33, action: talk, devices: 1411, talkgroup: zone-24, duration_s: 4}
  - {at_s: 15.7, action: alert, devices: 1187, text: Queue building at my post}
  - {at_s: 16.06, action: talk, devices: 1888, talkgroup: zone-31, duration_s: 5}
  - {at_s: 16.31, action: talk, devices: 861, talkgroup: zone-13, duration_s: 2}
  - {at_s: 16.31, action: alert, devices: 1416, text: Queue building at my post}
  - {at_s: 17, action: alert, devices: 30, text: 'Fight, need backup'}
  - {at_s: 17, action: publish, devices: 30, duration_s: 38}
  - {at_s: 17, action: watch, devices: '3-7,9-29,31-59,62-64,66,72-75,77,137-138,143-153,155-170,172-173,175,177-184,186-191,193-194,196,198-200,202,204-210,213-214,216-217,219-220,223-225,227-233,235,237-238,240-242,244,248,317,320,2401-2460', source: 30, duration_s: 38, spread_s: 0.5}
  - {at_s: 17.45, action: talk, devices: 434, talkgroup: zone-6, duration_s: 3}
  - {at_s: 17.48, action: talk, devices: 1031, talkgroup: zone-17, duration_s: 2}
  - {at_s: 17.91, action: alert, devices: 1416, text: Queue building at my post}
  - {at_s: 18, action: talk, devices: 30, talkgroup: zone-1, duration_s: 4}
  - {at_s: 18.64, action: talk, devices: 1253, talkgroup: zone-21, duration_s: 4}
  - {at_s: 19.5, action: order, devices: 2405, text: Missing child, photo_bytes: 40000}
  - {at_s: 20.96, action: alert, devices: 35, text: Queue building at my post}
  - {at_s: 21.39, action: talk, devices: 2150, talkgroup: zone-36, duration_s: 2}
  - {at_s: 21.56, action: talk, devices: 1023, talkgroup: zone-16, duration_s: 4}
  - {at_s: 22.34, action: alert, devices: 1164, text: Queue building at my post}
  - {at_s: 23.65, action: talk, devices: 1048, talkgroup: zone-17, duration_s: 2}
  - {at_s: 23.66, action: alert, devices: 2245, text: Queue building at my post}
  - {at_s: 24.4, action: talk, devices: 1972, talkgroup: zone-32, duration_s: 4}
  - {at_s: 24.46, action: talk, devices: 153, talkgroup: zone-2, duration_s: 4}
require:
  photo_reach_p99_ms: {max: 5000}
  video_served_feed_count: {min: 3}
  video_live_share: {min: 0.97}
  video_freeze_p99_ms: {max: 1000}
  voice_share: {min: 0.95}
goal:
  photo_reach_p99_ms: {max: 2000}
