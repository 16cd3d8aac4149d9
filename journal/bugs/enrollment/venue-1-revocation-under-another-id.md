# An earlier bundle of another ID undid a stored revocation

- **Found by** an independent test of the venue fixes (model-run), case `spare-bundle`.
- **Symptom.** A guard returned to key epoch 0 and was healthy, and the revoked device read its emergency.
- **Cause.** The fix of core-17 archived all of `store`, and the second copy is named by ID.
- **Fix.** Each start also reads the updates and markers of the device's other IDs in the venue, and so does doctor. Copying the files at the change
  of ID was rejected: it fails on a full disk, and misses an erased data directory.
- **Cost.** One more read of each archived update file at a start.
- **Test.** `LostDataDirectoryTest.keepsTheRevocationWithAnEarlierBundleOfAnotherId`.
