# Feeds that fit are refused after a pin (row 19, open)

Found by the audit (model-run). Figures are simulated, in the corridor of `CorridorRefusalTest` with three feeds and no interface signals.

**Cause.** A pin takes the [allowance](row-41-missing-previews.md) of every routine feed, so a join's keyframes stop one, and it stays refused.

**Attempts.** Each leaves routine feeds their allowance under some condition. The last column is the pinned feed's mean frozen time in 12 s, with 35% foreign traffic.

| Routine feeds keep their allowance | Seeds of 24 with a refusal, without foreign traffic | Pinned feed frozen |
|---|---|---|
| Never | 9 | 2.8 s |
| Without a jam | 0 | Not run; with ten feeds and no foreign traffic, 7.3 s instead of 5.2 s |
| ... and with at most three feeds in the venue | Not run | 7.2 s |
| ... and while the pinned feed is not late | Not run | 5.4 s |
| ... or while the slowdown is under 1.25 | 4 | 5.4 s |
| ... or while foreign traffic is estimated under 20% | 0 | 5.1 s |

None was kept. Each removes a needless refusal by letting routine feeds break the pinned one, which inverts the loss order.
The probable reason is that without a busy time, a device cannot tell moderate foreign traffic from its estimate's noise.

**Test.** `CorridorRefusalTest.refusesFeedsThatFitOnceAnotherIsPinned`, an expected failure.
