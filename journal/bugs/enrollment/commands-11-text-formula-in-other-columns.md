# A text formula is read only in a staff ID and a code

- **Found by:** The independent test of the operator's tools on real processes (model-run), case `authority.py`.
- **Symptom:** The row `="007",="First",="north",="012345"` made a person named `="First"` in a new zone `="north"`. An empty code `=""` was refused.
- **Cause:** `StaffFile` unwrapped the formula for those two columns only.
- **Fix:** `CsvTable` unwraps it in every cell, also of a device list. A staff ID that the previous list has literally is still kept.
- **Cost:** A name or talkgroup that an earlier release listed literally changes to its text at the next import.
- **Test:** `VenueCommandTest.readsTheTextOfAFormulaInEveryColumn`.
