# The reference client reported success for speech that it had dropped

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `example-piped-busy`.
- **Symptom.** A message that was piped in while the floor was busy sent 0 of 150 frames, and the client exited with 0.
- **Cause.** Since clients-8 a pipe is live, and nothing counted its dropped packets.
- **Fix.** It says how many it dropped on its last connection, and exits with 1. It cannot tell a piped file from a live source with a backlog, so only a redirected file waits for the floor.
- **Test.** `ReferenceClientTest.talkFailsIfItDroppedSpeech`.
