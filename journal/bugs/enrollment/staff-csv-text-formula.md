# A code that is written as `="012345"` does not sign in

- **Found by:** Reading the source in the independent test of the operator's tools (model-run), confirmed by the test below.
- **Symptom:** `venue staff` accepted the list, and the code 012345 then matched nobody. A staff ID kept the formula's characters.
- **Cause:** Exports write this formula so that a spreadsheet keeps leading zeros, and the import read it literally.
- **Fix:** A staff ID or code of this form is its text. A staff ID that is already listed literally stays, because its generated code would change.
- **Cost:** A code that was imported literally changes to its text at the next import. Other columns are still read literally.
- **Test:** `VenueCommandTest.readsTheTextOfAFormulaThatKeepsLeadingZeros` and `keepsAStaffIdThatAnEarlierReleaseListedAsAFormula`.
