# A choked cell refuses a talker that the radio carries

- **Found by:** The independent test of the loss order's fixes (model-run), on node processes (`choked-venue`, 2 of 2 runs).
- **Symptom:** Four guards and a screen form an idle radio chain. When their cell falls to 100 kbps, the second talker gets `no_airtime` 1 to 2 s after each grant. Before [the fix for talkers on a choked cell](record-8-uplink-talkers.md), all speech arrived.
- **Cause** (from the code): The relay's `UplinkIngress` sees the cell's queue, and terminates the talker although the mesh has a path.
- **Fix:** A talker with a mesh path ignores a relay's refusal.
- **Cost:** Its speech stays in the cell's queue until it leaves the uplink.
- **Test:** `UplinkRefusalTest`. In `regressions/choked-cell-beside-mesh`, the floor share fell from 1.00 to 0.67 (simulated, seed 1). The scenario has no one-way links, because on seed 2 one cut its chain, and the refusal was right.
