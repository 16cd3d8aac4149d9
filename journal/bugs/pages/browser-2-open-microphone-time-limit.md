# Repeated emergency holds left the microphone and the talk button dead

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `repeated-holds`.
- **Symptom.** After a hold every 7 s for a minute, neither a new hold nor the talk button sent speech.
- **Cause.** The holds extended one floor request until its `time_limit`. Since wall-7 its countdown needs the floor, so it never ended, and it outranked the talk button.
- **Fix.** The open microphone's request is repeated at the time limit. Its own 10 s still bound it. Cost: a gap for the new claim.
- **Test.** `SpeechDestinationTest.shouldReopenTheMicrophoneAtTheTimeLimit`, which injects the event in place of waiting 60 s.
