# A relay never supplied the key

- **Found by** an independent test of the network (model-run).
- **Symptom.** Nine of 15 guards had the old key 60 s after their cell returned.
- **Cause.** Prompts and all-or-nothing replies shared one token bucket, which old-key probes kept empty.
- **Fix.** `RecoveryBudget` limits prompts, requests and updates separately, by peer and medium. A reply can be partial.
- **Cost.** A relay can send 2,000 updates a second under the recovery key, and a radio 50, instead of 20.
- **Test.** `KeyRecoveryTest.relaySuppliesTheKeyToManyGuardsWhileRevokedOnesKeepProbing`.
