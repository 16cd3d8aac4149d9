# An uplink with a small MTU stopped alerts and video (also outside-2)

- **Found by:** The independent test of the network (model-run), case `uplink-mtu`.
- **Symptom:** 0 of 21 alerts in 60 s, with a healthy status.
- **Cause:** Probes are small, and nothing checked that large datagrams arrive.
- **Fix:** `UplinkFramer` has their size acknowledged, and otherwise fragments to 548 bytes.
- **Other attempts:** Not built: smaller bundles, because symbols and venue updates have fixed sizes; always fragmenting, because it multiplies loss on healthy cells.
- **Cost:** Up to about four 3-byte packets a second. A small MTU loses the first second of large datagrams, and then costs up to three packets for one.
- **Test:** `UplinkFramerTest`, `NetworkVariantsTest.alertsCrossAnUplinkThatDrops`.
