# A screen or a relay off the LAN cut alerts off (also history-1)

- **Found by:** The independent test of the network (model-run), case `screen-off-lan`; the independent check of a recorded load, case `relay-off-lan-alerts`.
- **Symptom:** Emergencies did not cross working uplinks in 45 s.
- **Cause:** Any screen's tick suppressed bridges, and only bridges exchange floods and digests.
- **Fix:** A tick names the relays that its LAN lacks. A guard that reaches one stands for bridge, and all guards search if all relays are missing.
- **Other attempts:** Only this was built. Comparing digests in probes would have elected bridges in every alert storm, and carried no other floods. A site ID in every beacon costs airtime in a healthy venue. The first version left alerts `saved` but not `delivered`, because `PeerSelector` listed routes only with a gradient.
- **Cost:** No byte while command is whole. While all relays are down, each guard probes every 0.4 to 3 s. In the recorded load, two emergencies raised during LAN faults took 1.05 and 1.08 s to be shown.
- **Test:** `SplitLanTest`.
