# A comma in a column title published sign-in codes

- **Found by** an independent test of the authority and its commands (model-run).
- **Symptom.** Codes became talkgroups.
- **Cause.** The header was split with `String.split`.
- **Fix.** The CSV parser reads the header too. The first version ended its loop with `hasCurrentToken`, and never finished a file in the scenario
  tests.
- **Cost.** None.
- **Test.** `VenueCommandTest.ignoresExtraColumnsWhateverTheirTitlesAndARepeatedHeader`.
