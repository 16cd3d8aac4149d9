# A full disk and a crash ended a sign-in that other devices had (assignment-8)

**Found by** `chaos --kind faults`, seed 16000561: 1 of 600 new seeds. Commit 524095a2 fails it too.

**Symptom.** A handheld with a full disk answered a sign-in with `durable: false`, and lost power 20 ms later. Its neighbors had the sign-in. After the boot it signed out on every device.

**Cause.** The disk's trace shows that the sign-in's [marker](known-5-precautionary-sign-out.md) was stored. Command's time then arrived, and the handheld amended the sign-in. `MarkerNames` deleted the old marker before it created the new one, and the crash fell in between. The boot found a change of holder without a marker. The markers of suspensions had the same gap.

The amendment also counted as a second lost change. A disk without a free inode has no marker, so any amended or repeated sign-in was ended there.

**Wrong guess.** That the crash had interrupted the sign-in's first marker. The reply and the flood wait for that one.

**Fix.** The new marker is created before the old one is deleted, and the boot takes the later of two. If the creation fails, it is repeated after the deletion, which frees an inode. Consecutive sign-ins of one person count as one change.

**Cost.** One more file operation when a marker cannot be created.

**Left as it is.** Without a free inode, a copy that has no snapshot at all still signs out. It may have been erased, so it cannot show that no earlier holder exists.

**Test.** `InterruptedSignInTest` runs the seed. `WriteAheadTest.keepsASignInOnAFullDiskIfACrashInterruptsItsNextVersion`, `MarkerSetTest` and `AssignmentDurabilityTest.recoversARepeatedSignInThatNotEvenAnEmptyFileRecorded` fail without the fix.
