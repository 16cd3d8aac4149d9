# Refused speech was stored if its talkgroup became private while the press waited

- **Found by** the independent test of the exports' and gateways' fixes on node processes (model-run), case `waiting-press`.
- **Symptom.** A client waited for the floor of a talkgroup that became private and then public. Its press was refused with `forbidden`, but all 100 frames that it sent afterwards reached a recorder outside the talkgroup.
- **Cause.** The talk buttons noted privacy only at a press or a grant. For the same reason, such a press resumed in public after another client's emergency.
- **Fix.** They ask the voice service whether it refuses the press as public, and note privacy at a preemption.
- **Test.** `RtpGatewayTest.storesNoSpeechOfAWaitingPressThatBecamePrivateAndThenPublic`, `resumesNoWaitingPressThatWasPreemptedWhilePrivate`.
