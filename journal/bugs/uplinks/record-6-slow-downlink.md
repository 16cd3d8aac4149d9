# A slow downlink ignores rank (record-6, record-7)

Found by the independent test of a recorded load (model-run), on node processes. With three feeds on an 800 kbps downlink, a tenth of the all-call was lost (`downlink-loss-order`), and the pinned feed broke while none was refused (`downlink-pin`).

**Cause.** The relay sent without feedback on what had arrived: its pacer was at 3 to 7 Mbps when a probe first showed the queue. The viewer requested chunks that were still in the cell, so each crossed up to four times. A shortage dropped single chunks of any feed.

**Fix.** `VideoWindow` bounds the video in flight, so the backlog forms at the relay, where voice overtakes it and repairs can see it. `FeedShedder` then refuses the last feed as a whole.

**Failed.** Shedding feeds only when `UplinkAirtime` refused a chunk changed nothing, because that rate had risen to 2 Mbps too. The window only during speech saved the all-call (0.99) but no feed.

**Result** (simulated, 8 seeds). The all-call rose from 0.92 to 1.00, and the pinned feed is served on 8 seeds instead of none. The second feed would fit, but is mostly refused. A probe is 2 bytes longer, and a guard that receives video by uplink probes every 60 ms.

`LossOrderTest` shows both.
