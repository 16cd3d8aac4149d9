# All feeds break up behind a slow receiver

Found by the reproduction on node processes (`video-collapse-behind-slow-receiver`, model-run). At 800 kbps two of three base layers fit, and none was served.

**Cause.** Admission meters only airtime, which a [receiver's limit](../../design/receiver-bottleneck.md) does not show. The viewer also requested chunks that were still in its queue, and each answer made another neighbor a forwarder, so even one feed kept the queue full.

**Fix.** `SlowReceiver` stops repair requests while symbols arrive late, and leaves the last feed while the queue stands. Shedding alone did not drain the queue. On processes the first version never fired, because a device without a busy time takes its own queue for a jam; it also consults the sender's load. The reproduction then gave the best feed 1.00 of its base frames. `LossOrderTest` shows it.

**Open.** The best feed freezes for 1 to 4 s before the others are refused, and a device still overhears feeds that its neighbors watch. With every device limited, and three cameras starting within 2 s, no feed reaches a live share of 0.93 in the first 13 s on any of 6 simulated seeds.
`LossOrderKnownIssuesTest` expects that.
