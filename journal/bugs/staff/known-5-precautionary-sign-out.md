# A disk fault ended a sign-in and its move everywhere

Found by the independent reproduction of recorded limits (model-run), on node processes (`sign-in-undone-by-corruption`, `move-undone-by-full-disk`).

**Symptom.** A handheld restarted with corrupt or unwritten assignments, and signed its holder out on every device.

**Cause.** The boot could not tell a lost sign-in from a lost sign-out.

**Fix.** An empty file names the kind and version of the last change. The boot repeats a lost sign-out at its version, or signs out one below a lost sign-in: earlier holders stay out, and the true sign-in wins when a peer supplies it. Intact assignments of a corrupt file are recovered by their signatures. It costs one more file creation and deletion for each copy and change.

**Test.** `AssignmentDurabilityTest.recoversASignInAndItsMoveFromOtherDevices` and `restoresNoEarlierHolderWhenALaterSignInIsLost`.

A disk that cannot create an empty file can still delete one. A further flag tells one lost sign-in from any other loss, and the boot then signs out just above the stored holder. After two changes it signs out, since a peer may have only the first. The tests are `recoversASignInThatNotEvenAnEmptyFileRecorded` and `restoresNoHolderWhoseUnrecordedSignInAnIsolatedRequestEnded`.

**Still open.** A move that only one screen has is lost if corruption hits it in every copy. Once its bytes are overwritten, the disks are the same whichever zone it named, so no boot can restore it. More copies or error correction would only raise the amount of corruption that it takes. The expected failure is `keepsACorruptMoveThatOnlyAnIsolatedScreenKnows`.
