# Planning coverage, and fixed radios

## Problem

A venue learned of an isolated post only from a whole simulation, and never learned of a guard on whom others depend. It also had nothing to put in a gap
except another guard or a screen, which has command's authority.

## Closing gaps

Adding the best single repeater fails on the case that matters: in a tunnel, the first of three gains nothing. A step is therefore a whole chain, the shortest that a
breadth-first search over candidate sites finds, judged by gain for each radio. I did not build the single-repeater version or an exact solver; the problem contains the Steiner tree problem.

The second objective is the number of pairs of a guard and a radio that can cut it off. Counting cut vertices would value a guard behind a pillar like a whole car park.

`scenarios/levels.yaml`, field profile, simulated, seeds 1 to 3. The feed comes from the far end of the car park.

| Sites | Radios | Video live share | Join, ms |
|---|---|---|---|
| None | 0 | Unreachable; 12 guards isolated | |
| Repeaters, no margin | 9 | 0.92, 0.88, 1.00 | 128 to 185 |
| Repeaters, 3 dB margin (chosen) | 16 | 1.00 each | 101 to 149 |
| Wired radios, 3 dB margin | 6 | 1.00 each | 15 to 38 |

The margin nearly doubles the count here, because the tunnel's guards stand 14 m apart and a link with margin reaches 13.8 m.

Two mistakes about candidate sites:
- The first map showed a repeater in the ground beside the tunnel, linked through its wall. Sites out of sight of a post are now a last resort, and the report marks them.
- Sites were limited to each level's bounding box. A test with a lone post upstairs could then not be joined at all. Sites outside that box are now in the same last resort.

## Capacity

The peak load alone is a poor objective: with two equal bottlenecks, no one radio lowers it. Total hops ignore that feeds share a neighborhood. The search minimizes the
sum, over transmissions, of the load around the sender, which responds to both. I did not compare the three in simulation. In a corridor with command at one end it puts two
radios at 0.4 and 0.8 of the length, which is the optimum.

## Station counts

I guessed that senders down to -92 dBm take a station entry. Mean distinct senders that a radio decoded in 60 simulated seconds, against the count above each threshold:

| Venue | Emulator | -82 dBm | -92 | -95 | -96 |
|---|---|---|---|---|---|
| `sector` | 151 | 37 | 111 | 144 | 156 |
| `field-300` | 153 | 34 | 106 | 142 | 156 |
| `levels` | 23 | 10 | 19 | 22 | 22 |

With -95.5 dBm, a fourth venue (the grid of `PlannerTest`) is 3.5% low. The detection threshold, -82 dBm, would have reported no risk; in fact 1,596 of Pemberton's 2,404 radios are predicted over 128.

## The wired radio in the command gradient

I first treated it as a relay: cost 0 while it hears a screen on the LAN, repeating the screens' tick. With one screen that tick arrives twice a second and lags the one on the
radio, which nearby guards took for a broken path. A corridor of 20 guards with a screen at one end, one feed, ideal profile, 18 simulated seconds, seeds 1 to 3:

| At the other end | False breaks | Bytes sent, MB |
|---|---|---|
| Wired radio that repeats the tick | 79, 89, 91 | 8.3, 6.8, 6.6 |
| Wired radio that advances it (chosen) | 10, 7, 0 | 6.6, 5.3, 5.0 |
| A second screen | 1, 0, 2 | 6.5, 5.0, 5.0 |

To share the tick it must advertise on the LAN, where it claims a cost of 1, so that two wired radios cannot take each other for a screen. A relay waits 6 s before it gives up on
the screens. A wired radio attracts a whole area's feeds, so it waits 1.2 s; a pulled cable then froze the feed for 1.3 s. These runs used the media path of 0.3.0.

Fixed radios do not witness alerts. Anyone can reach one, and witnesses are trusted.
