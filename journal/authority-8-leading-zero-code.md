# A removed person's code signed in as somebody else

- **Found by** an independent test of the authority and its commands (model-run).
- **Symptom.** 0123456 matched 123456.
- **Cause.** A sign-in ignored leading zeros, and the check for duplicates did not.
- **Fix.** Both ignore them.
- **Cost.** A list with both codes is refused.
- **Test.** `VenueCommandTest.rejectsStaffRowsThatWouldSignInTheWrongPerson`.

## Lists of release 0.5.0

- **Cause.** A stored list could already have both codes. Removing or changing the longer one passed the check for duplicates.
- **Fix.** When such a list loses a code, `RetiredCodes` pads each remaining number with zeros, and refuses the list if that gives the retired key.
- **Cost.** Four to six key derivations for each remaining numeric code of that release, in such a command only. A code that 0.5.0 itself retired is
  not in the roster, and is not found.
- **Test.** `VenueCommandTest.refusesToRetireACodeOfRelease050ThatWouldSignInAnotherPerson`.
- **Open.** Such a code still signs in the person whose code lacks its zeros. The roster has no key of a removed person after a checkpoint, so that code
  cannot be told from a badge whose zeros a spreadsheet dropped, which must sign in. Changing the remaining code ends it.
  `StaffServiceTest.refusesARemovedCodeThatDiffersFromAListedOneOnlyInLeadingZeros` is an expected failure.
