# A disk fault ended a sign-in and its move everywhere

Found by the independent reproduction of recorded limits (model-run), on node processes (`sign-in-undone-by-corruption`, `move-undone-by-full-disk`).

**Symptom.** A handheld restarted with corrupt or unwritten assignments, and signed its holder out on every device.

**Cause.** The boot could not tell a lost sign-in from a lost sign-out.

**Fix.** An empty file names the kind and version of the last change. The boot repeats a lost sign-out at its version, or signs out one below a lost sign-in: earlier holders stay out, and the true sign-in wins when a peer supplies it. Intact assignments of a corrupt file are recovered by their signatures. It costs one more file creation and deletion for each copy and change.

**Test.** `AssignmentDurabilityTest.recoversASignInAndItsMoveFromOtherDevices` and `restoresNoEarlierHolderWhenALaterSignInIsLost`.

**Still open.** A disk that cannot create an empty file records only that the holder changed. Waiting for a peer's sign-in could then restore an earlier holder, so the boot signs out. A move that only one screen has is lost if a flipped bit hits it in every copy. The expected failures are `recoversASignInThatNotEvenAnEmptyFileRecorded` and `keepsACorruptMoveThatOnlyAnIsolatedScreenKnows`.
