# Open: a LAN fault between one relay and one screen

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `survey`.
- **Symptom:** That screen got none of the speech, little of the video and no roll call of the guards who used the relay. Alerts and pings crossed.
- **Cause:** The relay stays command through another screen, and the screens hear each other. They therefore rely on the relay's one LAN broadcast.
- **Fix:** None yet. Screens would have to compare the gateways that they hear, and treat a difference as a split.
- **Cost:** None.
- **Test:** `SplitCommandMediaTest.shouldServeAScreenThatOnlyTheSourcesRelayDoesNotReach`, expected to fail.
