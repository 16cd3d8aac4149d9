# One bit in a version field failed every export

- **Found by:** The independent test of recordings and exports (model-run), case `damaged-segment-version`.
- **Symptom:** Exit 2, "format version 7 is not supported".
- **Cause:** The header has no checksum, and was believed.
- **Fix:** An unknown version is a gap, and its checksummed records are read. Only a newest segment with an unreadable first record is refused. A read error is a gap too.
- **Cost:** None.
- **Test:** `ExportCompletenessTest.damagedVersionFieldCostsNoRecord`.
