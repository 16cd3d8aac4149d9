# A booting node answered from stale assignments

Found by the shift run of tools/audit, seed 77.

**Symptom.** For 0.3 s a suspended device reported itself as not suspended, and delivered alerts.

**Cause.** The API served before the boot's key check had ended.

**Fix.** Reads, alert events, sign-ins and sign-outs wait for it: 150 ms, at most 2 s. Opening the port later would have delayed emergencies too. My first version sent no event at the end of the wait, so a simulated client got its alerts only with the next event; `ChaosTest` found that on seed 8. The run passes its assignment and suspension checks.

**Test.** `SuspensionCatchUpTest.deliversNoAlertToASubscriberBeforeTheKeyCheckEnds`.
