# A restart inside a checkpoint lost the key (core-2, authority-1)

- **Found by** an independent test of the core, and of the authority (model-run).
- **Symptom.** The guard had no neighbors and sent no emergency, but was healthy.
- **Cause.** A checkpoint's start cleared the wrapped keys, and a key was unwrapped only when the roster's epoch changed.
- **Fix.** Keys are pruned at a checkpoint's end. Unwrapping and `awaiting_key` compare with the send key's epoch.
- **Cost.** None.
- **Test.** `KeyRecoveryTest.keepsItsKeyAfterARestartAtEachUpdateOfACheckpoint`.
