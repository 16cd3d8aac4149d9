# A move is lost when its guard takes a spare and returns (assignment-9, open)

**Found by** an independent test of the core (model-run), on node processes.

**Symptom.** A guard signs in out of reach, and command moves that device. The guard signs in on a spare, and then on the first handheld again. Once that is in reach, no device has the move. If the spare has since been signed out or taken over, the move survived until the fix of [assignment-6](assignment-6-move-before-return.md). Otherwise it was lost before, too.

**Cause.** The handheld dates the shift from the guard's return, and the move precedes that. The spare never had the first sign-in, so it carried nothing.

**Attempt.** The handheld kept the first date if the move preceded the spare's sign-in, and the spare's last change of holder followed the return. It was compared with a sequential reference on 129 histories of up to six requests and one move.

| Rule | Wrong histories | Of those, right before |
|---|---|---|
| None (kept) | 17 | |
| The attempt | 13 | 12 |
| The same, unless the spare has another holder | 15 | 9 |

The table has only a spare's last change. It is the same if the guard had the spare before the move too, or signed out on it in between, and then the move must not apply. Each rule only exchanged wrong zones, so none was kept. Undoing assignment-6 would do the same.

**Not built.** Only the spare knows whether the shift was unbroken. It would have to store every sign-in and sign-out, and state the shift's dates in its release.

**Test.** `ConcurrentRequestsTest.keepsTheMoveOfAnUnknownHolderWhoTookASpareAndReturned` is the expected failure.
