# A bundle of a restored authority stayed on the old key

- **Found by** an independent test of the venue fixes (model-run), case `restored-authority-bundle`.
- **Symptom.** The device was healthy, its emergency was not saved, and a revoked device read it.
- **Cause.** Its roster version was past the revocation's index, so neighbors sent no key updates, and it would have ignored them.
- **Fix.** A neighbor also selects key updates by epoch, and the device applies and stores any that it lacks. It then offers none of its own updates, which
  would make `publish` refuse the nodes that took them, and `/health` reports `second_history`.
- **Rejected.** Treating its roster as lost, which refuses sign-ins. A node cannot tell which history is the newer, so one bundle with a revocation of the
  older copy would have stopped the sign-ins of the whole venue.
- **Wrong guess.** Stored updates were loaded by index, so a key update replaced the node's own update of that index at a restart.
- **Test.** `SecondHistoryTest.takesTheKeyThatItsHistoryOmits`.
