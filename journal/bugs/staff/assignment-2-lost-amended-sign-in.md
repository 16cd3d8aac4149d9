# A lost amended sign-in ended its earlier version (assignment-2)

**Found by:** `chaos --kind faults`, seed 13000768.

**Symptom.** A handheld restarted with corrupt assignment snapshots, and a viewer showed no holder for it until the amended sign-in arrived, 200 ms later in that seed. If no device had the amended sign-in, the holder had to sign in again. The same followed a repeated sign-in. A full disk that lost only the amendment even ended the intact, confirmed sign-in on the handheld itself.

**Cause.** `HolderService.onClockReading` had signed the sign-in again with a later version, which the viewer did not have yet. `HolderService.start` published a placeholder sign-out at the marker's version minus 1, so that the lost sign-in replaces it. That version was above the viewer's copy of the same sign-in.

**Fix.** The marker also names the first version since which the person has held the device, and a hash of their key. The placeholder goes below that version: it ends every earlier holder, and any version of the sign-in replaces it. Two rules follow:

- A later request exceeds the marker's version, because the handheld may have recovered only an earlier one.
- Salvage omits this device's sign-ins of other people. Their corrected dates, which only the snapshot has, can exceed the first version.

**Wrong guess.** My first marker never fell. A release with an earlier end lowers the holder version, and the next boot then signed out at the stale one, which ended a move of the device (seed 625 of `AssignmentModelTest`).

**Not chosen.** Storing the sign-in itself as a file name, like a suspension. It has over 200 bytes, so it would take two or three more files for each copy and change.

**Cost.** 25 more characters in one file name. A disk without a free inode has no marker, and still signs out above the stored holder, as in [known-5](known-5-precautionary-sign-out.md).

**Test.** `AmendedSignInTest`. Four of its six tests fail without the fix.
