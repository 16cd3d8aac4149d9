# clients-3: a held button or an RTP input stays mute

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** After another client's emergency press, `venue private`, or a suspension and reinstatement, a held button was never granted again.

**Cause.** `TalkButtons` and `PrivateVoice` deleted the press, while the client waited for a grant.

**Fix.** Both keep the press, and repeat it when the obstacle has gone. A press gains encryption by itself, but one on a private talkgroup that becomes public stays refused, since its speaker expects privacy. The RTP input has no speaker at a button, so it presses once more after `forbidden`.

**Cost.** A talkgroup that becomes private loses the 120 ms of a new claim.

**Test.** `SeveralTalkersTest.grantsAHeldButtonAgainAfterALocalEmergencyButNotAReleasedOne`, `grantsAHeldButtonAgainAfterAReinstatement` and `heldButtonGainsEncryptionButNeverLosesIt`.
