# A LAN that dropped large packets stopped a screen's catch-up

- **Found by:** The independent test of the core on node processes (model-run), case `lan-mtu`.
- **Symptom:** Behind a switch port with an MTU of 1,400, a screen had 1 or 21 of 42 alerts after 18 s.
- **Cause:** Datagrams on the LAN have up to 1,472 bytes, and `UplinkFramer` serves only uplinks.
- **Fix:** A sender of large datagrams broadcasts probes, and a member that misses them requests fragments (`LanFramer`).
- **Other attempts:** Not built: framing only unicast, because replies to several fetches and all media are broadcast. Nor acknowledgements as on an uplink, because one paused member would cause fragments for all. A first test, with 20 short alerts from one sender and a limit of 1,280 bytes, did not fail; why is unknown.
- **Cost:** 4.4 kB a second from each node that sends large datagrams. While one member requests fragments, all get up to three packets for each datagram. The first large datagram is lost.
- **Test:** `LanFramerTest`, `NetworkVariantsTest.screenCatchesUpOverALanWithASmallMtu`.
