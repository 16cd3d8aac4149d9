# A handover to a slower path refuses a talker (partly open)

- **Found by:** The independent test of the loss order's fixes (model-run), on node processes (`handover-talkers`, 2 of 2 runs; `handover-uplink-talkers`, 1 run).
- **Symptom:** The round trip of an unlimited cell rises from 20 to 200 ms, for one listener or for the talkers. The later of two talkers gets `no_airtime` two or three times within 7 to 15 s. Before [the fix for talkers on a choked cell](record-8-uplink-talkers.md), a listener's handover cost no speech.
- **Cause** (from the code): `UplinkIngress` measures delay from the fastest recent datagram, so a step in the path's delay looks like a standing queue.
- **Fix:** media-1's fix covers a listener's handover, and media-2's a talker with a mesh path. For talkers with only an uplink it is open. The refusal stays, because without it routine talkers silence an emergency. Untried: refuse only while the delay still rises; `RoundTripStep` could reset the baseline, but takes 3 s.
- **Test:** `UplinkRefusalTest`, with an expected failure for `regressions/handover-talkers`. In `regressions/handover-listener`, the floor share fell from 1.00 to 0.64 (simulated, seed 1).
