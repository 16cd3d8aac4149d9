# One listener on a choked cell refuses talkers for everybody (open)

- **Found by:** The independent test of the loss order's fixes (model-run), on node processes (`choked-listener`, 2 of 2 runs).
- **Symptom:** Three talkers share an idle radio, and one listener has only a 64 kbps downlink. The two later talkers, command included, get `no_airtime` about 2 s after each grant. That listener hears nothing either way.
- **Cause:** [The fix for talkers on a choked cell](record-8-uplink-talkers.md) also runs `UplinkIngress` on guards, and its report terminates the talker for all listeners. Before that fix, nobody was refused.
- **Untried fix:** Only relays refuse talkers, and a relay drops the later talkers for a slow subscriber.
- **Test:** `UplinkRefusalKnownIssuesTest`, an expected failure. In `regressions/choked-listener`, the floor share fell from 1.00 to 0.66 (simulated, seed 1).
