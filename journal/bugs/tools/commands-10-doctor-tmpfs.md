# `doctor` passes a `record_directory` or `updates_directory` in memory

- **Found by:** The independent test of the operator's tools on real processes (model-run), case `bad_input.py`.
- **Symptom:** On a tmpfs, both passed. Devices delete their clips after a receipt, so a reboot would erase the only copy.
- **Cause:** Only `data_directory` had the check.
- **Fix:** All three directories have it.
- **Cost:** None.
- **Test:** `DoctorCommandTest.reportsARecordDirectoryAndAnUpdatesDirectoryInMemory`.
