# clients-10: talkgroup selections are not honored

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** A socket heard routine speech on `all` that another socket had selected. A move changed explicit selections, and silenced an RTP output.

**Cause.** The session layer could not tell an all-call from other speech on `all`, and `setMembership` edited every selection.

**Fix.** Only all-call frames bypass a selection, and a move changes only the defaults.

**Cost.** A client that selects its zone by name must select again on `roster_changed`.

**Test.** `SeveralTalkersTest.playsRoutineSpeechOnAllOnlyToClientsThatSelectedIt` and `keepsAnExplicitSelectionWhenTheDeviceChangesZone`.
