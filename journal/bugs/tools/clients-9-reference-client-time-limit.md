# clients-9: the reference client hangs after 60 s of speech

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** It printed `time_limit` and waited for ever.

**Cause.** Only a new `talk` ends that refusal, which the API page did not say.

**Fix.** It presses again, and the page says so.

**Cost.** Its test takes 62 s.

**Test.** `ReferenceClientTest.talkFinishesAFileThatOutlastsTheTimeLimit`.
