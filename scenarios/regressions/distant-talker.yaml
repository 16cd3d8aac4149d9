# A talker at the edge of guard 5's range makes three feeds pause for seconds on a jammed channel.
name: distant-talker
warmup_s: 8
duration_s: 14
devices: distant-guard.csv
radio: {one_way_share: 0}
events:
  - {at_s: 0, action: jam, x_m: 0, y_m: 0, radius_m: 60, share: 0.7, duration_s: 14}
  - {at_s: 1, action: publish, devices: 1, duration_s: 13}
  - {at_s: 1, action: watch, devices: '4-6', source: 1, duration_s: 13}
  - {at_s: 1, action: publish, devices: 2, duration_s: 13}
  - {at_s: 1, action: watch, devices: '4-6', source: 2, duration_s: 13}
  - {at_s: 1, action: publish, devices: 3, duration_s: 13}
  - {at_s: 1, action: watch, devices: '4-6', source: 3, duration_s: 13}
  - {at_s: 3, action: talk, devices: 7, talkgroup: all, duration_s: 11}
