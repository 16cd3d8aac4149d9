# A guard talks and sends 8 alerts over a cell with room and a round trip of 300 ms. The alerts must cost no speech.
name: long-round-trip-alerts
warmup_s: 8
duration_s: 20
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 20000, down_kbps: 20000, delay_ms: 150, jitter_ms: 0, buffer_ms: 600, loss: 0}
events:
  - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 18}
  - {at_s: 2, action: alert, devices: 1, text: Check the gate, count: 8, interval_s: 2}
require:
  voice_share: {min: 0.98}
