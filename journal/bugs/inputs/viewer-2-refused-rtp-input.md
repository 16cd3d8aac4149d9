# A refused RTP voice input stays mute after its talkgroup becomes public

- **Found by:** The independent test of the clients on real processes (model-run).
- **Symptom:** A continuous input on a private talkgroup, of which its device was no member, sent nothing in 70 s after `venue private --off`.
- **Cause:** A press from the private time stays refused, without a further event. The input pressed again only when its refusal
  changed to `forbidden`, and it had been that all along.
- **Fix:** An input without the floor presses again when its talkgroup becomes public. Speech from before that is still discarded.
- **Cost:** None.
- **Test:** `RtpGatewayTest.refusedVoiceInputTalksOnceItsTalkgroupIsPublic`.
