# A node that only received on the LAN counted as connected (also ledger-5)

- **Found by:** The independent test of the core on node processes (model-run), case `screen-cannot-send` and `wired-radio-cannot-send`.
- **Symptom:** A screen's alerts never reached the other screen. A wired radio discarded all media of the guards beside it.
- **Cause:** Hearing a relay or a screen was taken for a link to it.
- **Fix:** Both need a two-way link, which the LAN's link reports already show.
- **Cost:** The fault is noticed only once the peer's report omits the node, which takes some seconds. An alert raised in that time can miss its 5 s.
- **Test:** `SplitLanTest.shouldBridgeTheGuardsOfAScreenThatOnlyReceivesOnItsLan`, `SplitCommandMediaTest.shouldBypassAWiredRadioThatOnlyReceivesOnItsLan`.
