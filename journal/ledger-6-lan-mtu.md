# Open: a LAN that drops large packets stops a screen's catch-up

- **Found by:** The independent test of the core on node processes (model-run), case `lan-mtu`.
- **Symptom:** Behind a switch port with an MTU of 1,400, a screen had 1 or 21 of 42 alerts after 18 s.
- **Cause:** Datagrams on the LAN have up to 1,472 bytes, and `UplinkFramer` serves only uplinks.
- **Fix:** None yet. Broadcasts need the least size that every member has acknowledged.
- **Other attempts:** Not built: framing only unicast, because replies to several fetches and all media are broadcast. A first test, with 20 short alerts from one sender and a limit of 1,280 bytes, did not fail; why is unknown.
- **Cost:** None.
- **Test:** `NetworkVariantsTest.screenCatchesUpOverALanWithASmallMtu`, expected to fail.
