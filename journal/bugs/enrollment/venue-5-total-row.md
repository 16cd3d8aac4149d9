# A total row became a person

- **Found by** an independent test of the venue fixes (model-run), case `total-row`.
- **Symptom.** With the name in the first column, `Total,2,` became the person Total with staff ID 2.
- **Cause.** Only staff_id was checked for the label.
- **Fix.** Every column is checked. A label that can be a name or a note counts only if the row has no other name or talkgroup.
- **Test.** `VenueCommandTest.rejectsATotalRowWhicheverColumnHasItsLabel`.
