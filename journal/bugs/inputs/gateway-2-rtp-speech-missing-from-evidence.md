# RTP speech that was not sent was missing from the evidence

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `rtp-evidence`.
- **Symptom.** An export had 141 of 300 packets while a page of the same node held the talk button, 86 of 100 packets of 60 ms after a wait for the floor, and none of a sender that was 0.5 s behind. No row said so, and no log line named the delay.
- **Cause.** Only a client that held the button could pass speech to the footage store, and the input discarded late frames.
- **Fix.** `ClientSession.storeVoice` needs no button, and the input gives it every frame that it does not send. Two talkers in one Opus track would garble each other, so speech beside another client's press has 2^62 added to its numbers, and is exported as its own file.
- **Cost.** That speech is not in the sound of a video file. Speech that is over 2 s late is dated 2 s before it is stored, since older frames between live pictures would each start a clip. The packets of a stream that starts while the node is paused have no time, and are still dropped.
- **Test.** `RtpGatewayTest.storesSpeechWhileAnotherClientHoldsTheButton`, `storesSpeechThatIsTooLateToSend`, `ConcurrentSpeechTest`.
