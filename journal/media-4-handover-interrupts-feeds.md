# A viewer's handover interrupts its feeds (open)

- **Found by:** The independent test of the loss order's fixes (model-run), on node processes (`handover-feeds`, 2 of 2 runs).
- **Symptom:** A guard watches three feeds and hears speech on an unlimited cell, and its round trip rises from 20 to 200 ms. The feeds stop for about 6, 15 and 20 s, the last two with `no_airtime`. Before [the fix for slow downlinks](record-6-slow-downlink.md), all three stopped for 10 to 12 s (one run).
- **Cause** (from the code): The relay takes the step for a queue until `RoundTripStep` has seen it for 3 s. Meanwhile `FeedShedder` refuses feeds, and its holds outlast the mistake.
- **Untried fix:** End the holds when the idle round trip is reset.
- **Lead:** At a constant 200 ms, each feed took about 5 s to start, two of them with `no_airtime` (one run). `VideoWindow` starts at 4 kB, so a first keyframe may count as a backlog.
- **Test:** `HandoverKnownIssuesTest`, an expected failure. In `regressions/handover-feeds`, the live share is 0.45, against 0.53 before that fix and 1.00 at a constant 200 ms (simulated, seed 1).
