# An RTP voice output stayed mute after an early refusal

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `rtp-output-late-talkgroup`.
- **Symptom.** An output whose talkgroup was unknown or private at the node's start played 0 of 150 packets after that had changed.
- **Cause.** It selected the talkgroup once. Its fallback, the device's default talkgroups, covered only a device that joined it.
- **Fix.** It repeats a refused selection at each roster change.
- **Test.** `VoiceOutputSelectionTest`.
