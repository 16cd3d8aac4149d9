# Two revocations without free inodes restored a revoked key

- **Found by** an independent test of the core (model-run).
- **Symptom.** After a restart the revoked device read a new alert.
- **Cause.** The update file was retried and its markers were not, so they proved only the stored epoch.
- **Fix.** A file and its markers succeed or are retried together, and `latest` alone counts as evidence.
- **Cost.** None.
- **Test.** `KeyRecoveryTest.distrustsTheOldKeyAfterTwoRevocationsWithoutFreeInodes`.
