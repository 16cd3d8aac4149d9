# The report forgets a silent guard after the recorder's data directory is erased or restored

- **Found by:** The independent test of the operator's tools on real processes (model-run), case `silent_guard.py erase`.
- **Symptom:** With an intact `record_directory`, the guard's pending footage left the report 90 s after the restart.
- **Cause:** A start ends every outage, and only the node's contact table repeats those that continue.
- **Fix:** For warnings, an outage that was open at a restart continues until the recording has another contact record of that device.
- **Cost:** A device that returned during the downtime, and reports before the recorder's first poll of roll call, leaves no such record. It is listed until it sends a backlog, which an export requests.
- **Tests:** `UnreportedFootageTest.warnsOfAnOutageThatARestartedRecorderDoesNotRepeat`, and the controls `doesNotWarnOnceARestartedRecorderHasHeardTheDevice`,
  `doesNotWarnOfADeviceThatReturnedWhileRecordsWereDropped`.
