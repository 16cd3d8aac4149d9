# archive-6: `doctor` passed devices whose /health failed

- **Found by:** The independent check of the fixes to exports and reports (model-run), on node processes, case `doctor-restore` and `doctor-disk`.
- **Symptom:** It exited with 0 beside a node with `second_history`, and before the start of a recorder whose disk had less than `record_reserve_mib` free.
- **Cause:** The status lacked `second_history`, and `record_directory` was only checked for writes.
- **Fix:** The status has that field, and `doctor` fails in both cases.
- **Cost:** None.
- **Test:** `DoctorCommandTest`.
