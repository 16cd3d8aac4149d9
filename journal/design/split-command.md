# Screens that share no LAN

## Problem

In the [independent check](independent-check.md), seed 3, screen 19 was shown 59 frames of a feed and its neighbor, screen 20, 410. Screen 19
was mostly told `no_airtime`, on links without a limit.

The first guess was the load estimate, since real interfaces give no busy time. That was wrong. A chart of base frames for each viewer and second
showed every guard at full rate and only the two screens starved, and their logs said that `eth0` did not exist. No simulated venue had a screen
without a LAN, and three things assumed one:

- A pushed chunk stops at the first screen that claims it, and a screen never joins a tree. Screen 19 saw only what it overheard.
- Screens merge their interests on the LAN. Both flooded a demand, and a camera obeyed whichever came last.
- A starved screen took its own overdue feeds for congestion, and refused them.

Voice had the same fault: screen 20 got 0.06 of one talker. The check missed both, as it averaged over viewers.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A screen joins a tree whenever it starves | Overloaded screens starve too, and would build a 23-hop tree beside each push. |
| One site stops being the gradient's sink | Presence reports and alerts use the same gradient, and one unplugged screen could demote the other 59. |
| Infer the split from a demand that comes from outside the LAN | A screen that watches nothing sends none, and still absorbs chunks. Voice has no demand. |
| **Each site floods an announcement; screens that hear a foreign one behave like guards** | It costs one flood in 8 s, and none while every enrolled screen is on the LAN. |

A split command demands nothing, because a push would duplicate its trees. It therefore has no [admission](command-admission.md). Its capacity was not measured.

## Result

| | Before | After |
|---|---|---|
| Simulated corridor with a site at each end, two feeds: live share | 0.50 | over 0.99 |
| Audit seed 3, real processes: the worst viewer's share of a feed's base frames | 0.13 | 0.93 |

The audit figure includes the other changes of [dead-ends.md](dead-ends.md) and [receiver-bottleneck.md](receiver-bottleneck.md).
