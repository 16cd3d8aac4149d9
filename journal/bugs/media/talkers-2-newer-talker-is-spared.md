# An overload can stop an older talker and spare a newer one

- **Found by:** The review of changed tests (model-run). In 0.5.0, `VoiceAdmissionTest` required the refusal of the eight newest of 32 talkers. [A later change](../tests/talkers-1-refusal-count-test.md) required only six. Figures are simulated.
- **Symptom:** On 2 of 10 seeds of `regressions/emergency-call`, talker 25 keeps the floor while the older talkers 22 and 23 lose it. An earlier sample spared one of the eight on 4 of 30 seeds. Release 0.5.0 refused all eight on each of 12 seeds, but also missed the emergency's share on two of them. The refused talkers are told, and both runs deliver over 0.96 of the speech.
- **Cause** (inferred): Each bottleneck stops the last talker that it carries, and talker 25 stands at a corner.
- **Fix:** None was tried.
- **Test:** `VoiceAdmissionTest.newestTalkersAreRefusedAndAnEmergencyIsNot` requires the eight refusals on two of three seeds, and on each seed as an expected failure.
