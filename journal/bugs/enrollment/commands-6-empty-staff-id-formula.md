# A staff list accepts `=""` as a staff ID

- **Found by:** A lead of the independent test of the operator's tools (model-run).
- **Symptom:** A row whose staff ID an export had written as `=""` became a person with that literal ID. An empty cell is refused.
- **Cause:** The pattern of a text formula required at least one character, and the text inside was not trimmed.
- **Fix:** The pattern matches any text, which is trimmed like a cell. An ID that the previous list has literally is still kept.
- **Cost:** None.
- **Test:** `VenueCommandTest.rejectsAStaffIdFormulaWithoutText`.
