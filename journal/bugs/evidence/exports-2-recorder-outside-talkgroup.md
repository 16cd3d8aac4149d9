# A recorder stored its own speech on a private talkgroup without being a member

- **Found by** the independent test of the exports' and gateways' fixes on node processes (model-run), case `outsider-recorder`.
- **Symptom.** A recorder's RTP input talked on a private talkgroup that did not list the recorder. The speech was refused, but all 200 packets were in its export.
- **Cause.** The recorder stores its device's speech whether or not it is sent, and checked no membership.
- **Fix.** It stores its own private speech only as a member, or in a call.
- **Test.** `RecordingTest.storesItsOwnPrivateSpeechOnlyAsAMemberOrInACall`.
