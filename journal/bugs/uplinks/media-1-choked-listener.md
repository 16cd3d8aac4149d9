# One listener on a choked cell refuses talkers for everybody

- **Found by:** The independent test of the loss order's fixes (model-run), on node processes (`choked-listener`, 2 of 2 runs).
- **Symptom:** Three talkers share an idle radio, and one listener has only a 64 kbps downlink. The two later talkers, command included, get `no_airtime` about 2 s after each grant. That listener hears nothing either way.
- **Cause:** [The fix for talkers on a choked cell](record-8-uplink-talkers.md) also runs `UplinkIngress` on guards, and its report terminates the talker for all listeners. Before that fix, nobody was refused.
- **Fix:** Only relays refuse talkers.
- **Cost:** A listener whose downlink cannot carry all talkers loses speech, as before that fix.
- **Test:** `UplinkRefusalTest`. In `regressions/choked-listener`, the floor share fell from 1.00 to 0.66 (simulated, seed 1).
