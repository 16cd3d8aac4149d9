# A camera is cut off for 20 s and then restarts. The recorder gets the missing footage by upload.
name: footage
seed: 1
warmup_s: 15
duration_s: 120
devices: sector/devices.csv
walls: pemberton/walls.csv
patrol: {speed_mps: 1.0, radius_m: 3}
profile: field
recorders: 2401
events:
  - {at_s: 1, action: publish, devices: 1569, duration_s: 24}
  - {at_s: 1, action: watch, devices: 2401, source: 1569, duration_s: 24}
  - {at_s: 5, action: partition, devices: 1569, duration_s: 20}
  - {at_s: 26, action: crash, devices: 1569, down_s: 1}
