# A space before a quoted cell published sign-in codes

- **Found by** an independent test of the venue fixes (model-run), case `spaced-quote`.
- **Symptom.** The cell's comma shifted the columns, and codes became talkgroups.
- **Cause.** Jackson reads `TRIM_SPACES` when it creates the parser, and the feature was enabled afterwards.
- **Fix.** The factory has the feature. No-break spaces and byte order marks are normalized before parsing, and the check for ditto marks ignores spaces.
- **Test.** `VenueCommandTest.readsAQuotedCellAfterSpaces`.
