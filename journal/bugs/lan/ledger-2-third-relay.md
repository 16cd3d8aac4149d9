# An island's bridge left out the third relay

- **Found by:** The independent test of the core on node processes (model-run), case `third-relay`.
- **Symptom:** The screen on that relay's LAN exchanged no alerts with anybody.
- **Cause:** A bridge used two relays, and an isolated guard has no tick that names a missing one.
- **Fix:** A probe reply names the relay's site, and a bridge uses a relay of each site.
- **Other attempts:** Not built: bridging to every relay, which multiplies the traffic on a choked cell while the LAN is whole.
- **Cost:** 2 bytes in each probe reply while an enrolled screen is off the relay's LAN.
- **Test:** `SplitLanTest.shouldBridgeAnIslandToAThirdRelayOnAnotherLan`.
