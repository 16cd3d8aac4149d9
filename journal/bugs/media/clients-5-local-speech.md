# clients-5 = outside-14: the all-call misses RTP outputs and the talker's own device

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** An RTP output played 0 of 100 all-call frames, as did every other client of the calling screen.

**Cause.** `VoiceOutput` filtered by name, and nothing delivered a device's speech to its own clients.

**Fix.** All-call frames are an event of their own, which every listener gets. `TalkButtons` delivers granted speech locally: an all-call to all other clients, and other speech between the RTP gateway and the WebSockets.

**Tried first.** Delivery of all speech to every other client was considered and not built: a radio gateway's input would feed its own output.

**Cost.** A program that makes an all-call on one socket and listens on another hears itself.

**Test.** `SeveralTalkersTest.playsAnAllCallToTheOtherClientsOfItsScreen` and `passesLocalSpeechBetweenTheGatewayAndThePagesWithoutAnEcho`.
