# A lost amended sign-in ends its earlier version (assignment-2, open)

**Found by:** `chaos --kind faults`, seed 13000768.

**Symptom.** A handheld restarted with corrupt assignment snapshots, and a viewer showed no holder for it until the amended sign-in arrived, 200 ms later in that seed. If no device has the amended sign-in, the holder must sign in again.

**Cause.** `HolderService.onClockReading` had signed the sign-in again with a later version, which the viewer did not have yet. `HolderService.start` publishes a placeholder sign-out at the marker's version minus 1, so that the lost sign-in replaces it. That version is above the viewer's copy of the same sign-in.

**Open.** No fix was attempted.

**Test.** `AmendedSignInTest.keepsTheHolderAtAViewerThatLacksTheAmendedVersion` is the expected failure. Its control, `keepsTheHolderAtAViewerThatHasTheLastVersion`, has the same fault without the amendment, and passes.
