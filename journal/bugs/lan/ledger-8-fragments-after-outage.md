# An outage passed for a small MTU

- **Found by:** The independent test of the core on node processes (model-run), case `choked-catch-up`.
- **Symptom:** After 3 s without coverage, 16 of 24 catch-ups of 120 alerts took over 5 s, against 4 of 24 before [fragments](../uplinks/network-4-uplink-mtu.md) existed. The cell had 400 kbps, a round trip of 1.1 s and 12% loss.
- **Cause:** The outage timed the size acknowledgement out, and fragments then multiplied the loss. The simulator has no framer, so no scenario showed it.
- **Fix:** The first packet after 2 s of silence undoes that timeout, at most once for each acknowledgement. 2 of 12 catch-ups then took over 5 s, on a busy machine.
- **Cost:** A small MTU on a path that is rarely used can lose one more second of large datagrams.
- **Test:** `UplinkFramerTest.doesNotFragmentAfterAnOutage`, `fragmentsForAPeerThatSendsRarely`.
