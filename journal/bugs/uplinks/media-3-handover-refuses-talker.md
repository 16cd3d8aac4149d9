# A handover to a slower path refuses a talker

- **Found by:** The independent test of the loss order's fixes (model-run), on node processes (`handover-talkers`, 2 of 2 runs; `handover-uplink-talkers`, 1 run).
- **Symptom:** The round trip of an unlimited cell rises from 20 to 200 ms, for one listener or for the talkers. The later of two talkers gets `no_airtime` two or three times within 7 to 15 s. Before [the fix for talkers on a choked cell](record-8-uplink-talkers.md), a listener's handover cost no speech.
- **Cause:** `UplinkIngress` measured delay from the fastest recent datagram, so a step in the path's delay looked like a standing queue.
- **Fix:** media-1's fix covers a listener's handover, and media-2's a talker with a mesh path. For the rest, `UplinkDelay` requires that the delay has grown since it appeared, or that datagrams are lost. A delay that stays level for 600 ms becomes the baseline.
- **Result** (simulated): The floor share in `regressions/handover-talkers` rose from 0.64 to 1.00 on 20 seeds, and also for steps to 160, 230 and 300 ms. With 40 ms of jitter, 1 of 20 seeds has one refusal. The emergency's share in `uplink-talkers` is 0.982 before and after (40 seeds). The reproduction on node processes passes.

| Failed attempt | Emergency's share (simulated) |
|---|---|
| Accept any jump that stays level | 0.64 against 0.97 behind a 200 ms buffer. A full buffer is level too, and only its loss shows it. |
| Accept a level delay after 600 ms, even if it grew before | 0.67 against 0.93 behind a 120 ms buffer, where a slight overload loses little. Such a delay must outlast 3 s of refusals. |
| Resume second copies of voice on the new path | 0.86 against 0.95 after a handover to 120 ms and 260 kbps. |

- **Test:** `UplinkRefusalTest`, `UplinkDelayTest`.
