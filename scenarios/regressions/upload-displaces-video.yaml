# The upload of 12 s of footage must not displace the live base layer of an emergency on a 1.5 Mbps uplink.
name: upload-displaces-video
warmup_s: 8
duration_s: 32
devices: cell-guard.csv
cells:
  - {name: cell, x_m: 0, y_m: 0, radius_m: 400, up_kbps: 1500, down_kbps: 5000, delay_ms: 10, jitter_ms: 0, buffer_ms: 600, loss: 0}
recorders: 1001
events:
  - {at_s: 0.5, action: alert, devices: 1, text: Help, emergency: true}
  - {at_s: 2, action: partition, devices: 1, duration_s: 12}
  - {at_s: 2, action: publish, devices: 1, duration_s: 30, keyframe_scale: 3}
  - {at_s: 17, action: watch, devices: 1001, source: 1, duration_s: 15}
require:
  video_base_share: {min: 0.9}
