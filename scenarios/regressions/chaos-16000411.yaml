# Reduced from the chaos seed, with four alerts for each device. 70 guards far from command have full disks.
name: "chaos-16000411"
seed: 1
warmup_s: 5
duration_s: 9
devices: chaos-16000411.csv
walls: chaos-16000411-walls.csv
profile: "ideal"
radio: {range_m: 25, sense_range_m: 40, base_loss: 0.02, edge_loss: 0.5, shadow_ms: 200, shadow_share: 0.02, one_way_share: 0.02, level_loss_db: 13, signals: true}
patrol: {speed_mps: 1.234, radius_m: 6}
events:
  - {action: "alert", at_s: 0.5, devices: "1-169", text: "Present", count: 4, interval_s: 0.4, spread_s: 1.681, emergency: false}
  - {action: "fill_disk", at_s: 1, devices: "67,70-76,78-80,82-85,87-100,102-143", duration_s: 7.9}
