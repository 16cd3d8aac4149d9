# An earlier sign-in undid a move of the device

Found by the independent test of durable state (model-run), in the reproduction on node processes `move-misses-holder`.

**Symptom.** Command moved a device whose sign-in it had not received, and the move vanished.

**Cause.** A transfer without a staff ID was ignored while there was a holder.

**Fix.** It applies to the holder whose sign-in precedes it, and goes along to a spare.

**Test.** `ConcurrentRequestsTest.movesAHolderWhoseSignInTheScreenLacked`.

## The holder also takes a spare

**Cause.** A spare took over a move only if it had none, and a person's transfer beat any move that a sign-in had brought along, even a later one.

**Fix.** A sign-in carries its move's version, and the later move wins. That alone broke seed 427: while dates were being corrected, a move of an empty handheld briefly fell within its last sign-in, and the spare kept it. A transfer therefore names the sign-in that the screen saw end, and never applies to it.

**Wrong guess.** It first named the release's end. An unknown next holder can precede that, and lost the move in four of 4,000 seeds, such as 2216.

| Change, each on top of the previous | Failing seeds of `AssignmentModelTest` |
|---|---|
| Before | 11 of 1,000, and 43 of 4,000 |
| [assignment-3](assignment-3-replaced-release.md), and corrected releases ([assignment-4](assignment-4-wrong-release-date.md)) | 5 of 1,000 |
| The move's version, and [holder-6](holder-6-repeated-sign-in.md) | 4 of 1,000 |
| The end that the screen knew | 2 of 1,000, and 4 of 2,000 |
| The rest of assignment-4 | 7 of 4,000, all of which failed before |

Without its exemption for replaced holders, the test fails 30 of 500 seeds instead of 47 ([shift-2](shift-2-move-outlives-sign-out.md)).

**Cost.** Up to 6 bytes in a sign-in and in a transfer.

**Test.** `AssignmentModelTest.carriesTheMoveOfADeviceToItsHoldersSpare` and `appliesNoMoveOfADeviceToAHolderWhomTheScreenSawLeave`.

**Still open.** A sign-in with an old date can reach the person's other handheld before its correction. An earlier move of its device then seems to follow it, and is taken over. The receiver has the same inputs as for a right date with a later move, which it must take over. A release whose earlier end arrives late has the same effect. Withdrawing the move after the correction would need to tell a corrected sign-in from the person's return to that device, which must keep it; that was not built. In three of the seven seeds an old date stays uncorrected instead, as in [known-11](known-11-old-clock.md), in one of them with the wrong holder. The expected failure is `carriesNoMoveThatPrecededASignInWithAnOldDate`.
