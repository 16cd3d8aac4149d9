# A replaced release left one person on two handhelds (assignment-3)

**Found by:** `AssignmentModelTest` on 1,000 seeds (721 and 808).

**Symptom.** After a partition healed, one person stayed signed in on two handhelds.

**Cause.** A device has one release slot.

- The release of a later holder arrived ahead of their sign-in, so the previous sign-in looked in force. Its person's handheld released it again with a raised version, which replaced the later holder's release.
- A release with an earlier end replaced one whose end had also covered a corrected sign-in. Nothing compared the sign-ins again.

**Fix.** A sign-in below the version of the device's release is not released again. A release of a recent holder makes a device resolve its conflicts again.

**Cost.** One more pass over the table on a handheld that has had the released person.

**Test.** `AssignmentModelTest.leavesNoPersonOnTwoDevicesWhenAReleaseIsReplaced`.
