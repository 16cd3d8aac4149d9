# A failed `venue staff` replaced sign-in-codes.csv

- **Found by** an independent test of the authority and its commands (model-run).
- **Symptom.** The file listed codes that did not work.
- **Cause.** It was written before the authority was saved.
- **Fix.** It is written and synced under another name, and renamed after the save.
- **Cost.** None.
- **Test.** `VenueCommandTest.keepsTheSignInCodesIfTheAuthorityCannotBeSaved`.
