# No alert crossed an uplink that drops CS6

- **Found by:** The independent test of real-world setups (model-run), case `uplink_drops_cs6`.
- **Symptom:** An emergency stayed `sending`.
- **Cause:** Probes were marked CS6.
- **Fix:** Only radio packets are marked.
- **Cost:** No priority on a Wi-Fi uplink or a LAN switch.
- **Test:** `NetworkVariantsTest.alertsCrossAnUplinkThatDrops`.
