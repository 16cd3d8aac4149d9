# connect-8: a watch gets neither a frame nor a refusal after a restriction ends

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** With a camera that ignores keyframe requests, a viewer got nothing for 8 s.

**Cause.** `PrivateVideo` withheld the frames behind an encrypted keyframe without saying so, while the video service counted the watch as served. It did the same after a reinstatement.

**Fix.** Every interruption reports a reason.

**Cost.** None.

**Test.** `PrivacyTest.refusesAWatchThatStartsAtAnEncryptedKeyframeAfterTheRestrictionEnds`.
