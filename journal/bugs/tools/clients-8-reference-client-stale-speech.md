# clients-8: the reference client sends old speech as fresh

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** After 5 s without the floor, every later frame of a live pipe was 5.5 s old.

**Cause.** It left its input queued, and stamped the time of reading.

**Fix.** A pipe has a capture clock of 20 ms a packet, which survives reconnections. A packet that waited 300 ms is dropped. A file still waits.

**Cost.** A file that is piped in counts as live. The script outgrew its test's limit of 200 lines, which was raised to 220, and restored with [browser-4](browser-4-paused-reference-client.md).

**Test.** `ReferenceClientTest.talkDropsLiveSpeechThatWaitedForTheFloor`.
