# Spreadsheet artifacts became people and codes

- **Found by** an independent test of the authority and its commands (model-run).
- **Symptom.** A repeated header, `#VALUE!` and a total row were accepted, `CardID` was ignored, and ditto marks dropped a person.
- **Cause.** Every row below the header counted as data.
- **Fix.** A repeated header is skipped, and the others are refused with their cause. A repeated title is an error only in a column that is read.
- **Cost.** A code of the form `#LETTERS!` is refused.
- **Test.** `VenueCommandTest.rejectsStaffRowsThatWouldSignInTheWrongPerson`, `ignoresExtraColumnsWhateverTheirTitlesAndARepeatedHeader`.
