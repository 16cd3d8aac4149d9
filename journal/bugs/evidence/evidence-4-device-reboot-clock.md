# Footage from before a reboot was misdated and left out (also outside-9)

- **Found by:** The independent test of recordings and exports (model-run), cases `device-reboot-clock` and `battery_swap_without_rtc`.
- **Symptom:** 178 of 238 frames were absent without any row.
- **Cause:** The selection, and the warning itself, trusted an age from the device's wall clock.
- **Fix:** One exact clip or offer dates its whole boot. Any other boot lies between the last backlog without it and the next boot, and every selection that overlaps that interval takes it. The backlog names its boot, so pending ranges get the same treatment.
- **Wrong guess:** The first version took any dated boot with a later upload for a later boot. Photos and emergencies upload first, so seed 3 of the case `random-faults` moved a boot before its predecessor and exported 84 frames twice. Only a boot that uploads its own clip later is later.
- **Cost:** An export can have footage from outside its period, marked `inexact_time`.
- **Test:** `EvidenceDatingTest` and `BacklogExportTest`.
