# A fight with 150 nearby viewers, then 150 emergency presses at four gates within 10 s. The 60 screens pick their own tiles and channels.
name: pemberton-150-presses
seed: 1
duration_s: 30
devices: ../pemberton/devices.csv
walls: ../pemberton/walls.csv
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
  - {at_s: 0, action: wall, devices: {role: screen}, duration_s: 29}
  - {at_s: 2, action: emergency, devices: 1310, duration_s: 27}
  - {at_s: 2, action: watch, devices: {nearest: 150, to: 1310, role: guard}, source: 1310, duration_s: 27, spread_s: 0.3}
  - {at_s: 8, action: emergency, devices: '2-4,6,9-10,12,14-15,17,21-24,27-28,30,37,42,125,129-130,132,135,137,142,144,147-149,159,178-179,184,196,198-200', duration_s: 21, spread_s: 10}
  - {at_s: 8, action: emergency, devices: '2096,2108,2115,2125-2127,2131,2133-2134,2139,2141,2143-2144,2146-2148,2151-2152,2219,2221-2222,2224,2226-2228,2230-2236,2242,2246-2248,2251-2252', duration_s: 21, spread_s: 10}
  - {at_s: 8, action: emergency, devices: '1704-1705,1709,1712,1714,1717-1719,1724-1725,1730,1732-1733,1735,1738,1741,1743,1748,1757,1764,1857,1860-1861,1863,1866,1868-1869,1873,1876,1880-1881,1893,1902,1906,1910,1912-1913', duration_s: 21, spread_s: 10}
  - {at_s: 8, action: emergency, devices: '470,481-482,485,496-497,506,509-510,513,524,526,713,715-716,720,722,725,730,732-734,737,740,743-744,746-748,750,753,755,759-761,763-764', duration_s: 21, spread_s: 10}
require:
  video_first_feed_freeze_max_ms: {max: 1500}
  video_visible_feed_count: {min: 12}
  video_visible_feed_share: {min: 1}
  voice_worst_talker_share: {min: 0.9}
  connected_share: {min: 0.99}
