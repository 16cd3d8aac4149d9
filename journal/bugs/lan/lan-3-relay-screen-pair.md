# A LAN fault between one relay and one screen took that screen's media

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `survey`.
- **Symptom:** That screen got none of the speech, little of the video and no roll call of the guards who used the relay. Alerts and pings crossed.
- **Cause:** Chunks, floods and reports were broadcast once on the LAN, which was taken for a clique. A cut between any other two members had the same effect.
- **Fix:** The link reports show who misses a sender, and one elected member repeats that sender's broadcasts (`LanRepeaterElection`).
- **Other attempts:** Not built: treating the fault as a split. That takes push and admission from all screens, and a tree also sends nothing that is on the LAN already.
- **Cost:** The outage lasts until the next report that omits the sender, 3 to 5 s. The sender's LAN traffic then doubles. A member that has just booted can cause 1.5 s of needless repeats.
- **Test:** `SplitCommandMediaTest.shouldServeAScreenThatOnlyTheSourcesRelayDoesNotReach`. Of 30 random simulated venues with a cut pair, 16 lost media or roll call before, and none after.
