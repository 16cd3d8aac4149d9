# A feed that only guards watch stays dead for 60 s on a perfect cell

- **Found by:** The independent test of the clients on real processes (model-run).
- **Symptom:** A camera had only a cell, and no screen watched it. After a handover and 8 s at 300 kbps, its viewer got no frame
  for 55 to 57 s, although the cell had 20 Mbps again.
- **Cause:** Only media for command made a guard probe every 60 ms; with other video it probed every 250 ms. A probe acknowledges
  at most one window, so the least window of 4,000 bytes gave 128 kbps, and no sample could exceed the window. Only slow start
  grew it, and a path change ends slow start. The window applies for 60 s after a queue.
- **Fix:** A guard probes a fast path every 60 ms while it sends live video on it, to whomever. `docs/links.md` already said so.
- **Not chosen:** Restoring slow start would leave the window with a quarter of the acknowledgements that it is designed for.
  `isSendingVideo` includes uploads, which would make every uploading guard probe at that rate.
- **Cost:** About 13 more probes a second from a bridge while it sends live video that no screen watches.
- **Test:** `UplinkServiceTest.shouldRecoverTheVideoRateOfABridgeAfterAHandoverAndAQueue`.
