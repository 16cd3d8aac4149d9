# Private speech that waited was stored once its talkgroup was public

- **Found by** the independent test of the gateways' fixes on node processes (model-run), case `pending-private-speech`.
- **Symptom.** An RTP input waited for the floor of a private talkgroup. After `venue private --off`, its last 20 private packets, 1.2 s of speech, were in the export of a recorder outside the talkgroup. Before [late speech was stored](../inputs/gateway-2-rtp-speech-missing-from-evidence.md), about 9 were.
- **Cause.** Privacy was judged when a frame left the input's queue, not at its capture. The frames that a client sent on a private press were stored likewise, after that press was refused as public.
- **Fix.** The input records until when its talkgroup was private, and then neither sends nor stores earlier frames. The session stores no frame of a private press on a public talkgroup.
- **Test.** `RtpGatewayTest.discardsPrivateSpeechThatWaitedUntilItsTalkgroupBecamePublic`, `storesNoSpeechOfAPrivatePressOnATalkgroupThatBecamePublic`.
