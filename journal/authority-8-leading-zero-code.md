# A removed person's code signed in as somebody else

- **Found by** an independent test of the authority and its commands (model-run).
- **Symptom.** 0123456 matched 123456.
- **Cause.** A sign-in ignored leading zeros, and the check for duplicates did not.
- **Fix.** Both ignore them.
- **Cost.** A list with both codes is refused.
- **Test.** `VenueCommandTest.rejectsStaffRowsThatWouldSignInTheWrongPerson`.
