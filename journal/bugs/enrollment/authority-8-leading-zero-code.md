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
- **Cost.** Four to six key derivations for each remaining numeric code of that release, in such a command only.
- **Test.** `VenueCommandTest.refusesToRetireACodeOfRelease050ThatWouldSignInAnotherPerson`.

## A code that release 0.5.0 has already retired

- **Fix.** The roster keeps the keys that were retired since its last checkpoint. A sign-in does not strip the zeros of such a code if it was listed beside
  the shorter one, for another person. A badge that merely lost its zeros in a later list, or went to another person with that list, still signs in.
  `venue staff` refuses the next list until the shorter code changes, because its checkpoint would drop the key.
- **Cost.** The key derivations above, in each `venue staff` from the retirement of a code of that release to the next checkpoint.
- **Test.** `StaffServiceTest.refusesARemovedCodeThatDiffersFromAListedOneOnlyInLeadingZeros`, `acceptsABadgeThatALaterListHasWithoutItsLeadingZeros`,
  `VenueCommandTest.refusesAListWhileACodeThatRelease050RetiredWouldSignInAnotherPerson`.
- **Open.** After a checkpoint of 0.5.0, no bundle or authority.key has the retired key. They list the same as in a venue whose spreadsheet dropped the
  badge's zero, where that code must sign in, so no fix exists. A checkpoint of `venue enroll` drops the key too, if it precedes the first `venue staff`.
  Restating retired keys would prevent that, but a removal does not tell which release made it, and bundles would grow by every person of that release.
  `StaffServiceTest.refusesSuchARemovedCodeAfterACheckpoint` is an expected failure.
