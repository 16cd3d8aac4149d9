# A revoked node spread half of its revocation

- **Found by** an independent test of the operator's tools (model-run).
- **Symptom.** The command succeeded, but the key never changed.
- **Cause.** Only a node with the new key flooded, and neighbors dropped the revoked sender after the first update.
- **Fix.** The flood follows the epoch, and a revoked node announces its version under the recovery key. The command fails if that node has no
  neighbor.
- **Cost.** A revoked node sends one small datagram every 1.6 s on each medium.
- **Test.** `KeyRecoveryTest.revokedNodeSpreadsTheWholeKeyChangeThatRevokesIt`.
