# A relay without its LAN discarded media for 6 s

- **Found by:** The independent test of the network (model-run), case `relay-off-lan`.
- **Symptom:** A gap of 6 s in emergency speech, beside a working relay.
- **Cause:** A relay counted as command for 6 s after its last screen.
- **Fix:** It has a wired radio's timeout of 1.2 s, and ignores a screen that does not hear it.
- **Cost:** A gap of about 1.2 s remains, because LAN beacons are 500 ms apart.
- **Test:** `SplitCommandMediaTest.shouldLeaveARelayWithinTwoSecondsOfItsLanFailure`.
