# One equal frame misdated a boot

- **Found by:** The independent test of upgrades, backups and disk faults (model-run), case `black-first-frame`.
- **Symptom:** Two feeds were mixed at the second's time.
- **Cause:** Any live frame with an equal hash counted as a measurement.
- **Fix:** Most live frames of the clip's supposed time must be in the clip, and no other boot may have footage then.
- **Cost:** An index of live frames by time in each export.
- **Test:** `EvidenceDatingTest.oneEqualFrameOfALaterFeedDatesNoClip`.
