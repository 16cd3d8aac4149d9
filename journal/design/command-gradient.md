# Rounds of the command gradient

All figures are simulated, on the field profile unless they say otherwise. The forwarding that uses the gradient is in [crowd-forwarding.md](crowd-forwarding.md).

## Problem

The anypath cost was a plain distance vector in the beacons. When the true cost rose, neighbors confirmed each other's old cost, and it rose by one transmission for each
generation of beacons. After a takeover that took 35 s. In a new crowd, where beacons are 2.8 s apart and the lowest of 280 adverts counts, it had not ended after 70 s.
Parts circled in the false minimum: `command-takeover` served 1 of 3 feeds, with a freeze of 13 s and 0.49 of the speech.

The mesh cost had the same fault, and three remedies of its own: triggered adverts, a guess that overdue adverts share a rise, and a second gradient that a *cost flood* built.

## Options

| Option | Verdict |
|---|---|
| Bound the anypath cost by 0.62 of the mesh cost, and age adverts in a crowd | An earlier prototype. It works on the field profile, but the factor is fitted to one radio, and it adds two rules. |
| Derive the anypath cost from the mesh cost | Not built. The mesh cost is not loop-free either, and its triggered adverts are off in a crowd. |
| Sequence numbers in the beacons only, as in DSDV | Not built. News would travel one hop for each beacon: seconds in the open, and far longer through a crowd. |
| Rounds that a stuck node requests, as in Babel | Not built. A moving crowd degrades without a clear event, an overload would request rounds anyway, and each request is a flood. Rounds therefore had to be cheap enough to be periodic. |
| **Periodic rounds that travel in the order of the costs** | Chosen. It replaces all three remedies, for both costs. |

[docs/routing.md](../../docs/internals/routing.md#rounds) has the rules.

**Why no cost counts to infinity.** On joining a round, a node's anypath cost is within 0.8 transmissions of what that round's adverts alone give, and that is at least one transmission
above some neighbor that joined earlier. So each node has a cheaper neighbor in its round, back to command. Between rounds the beacons can drift, for 0.9 s at most while media flows.

## What each part gains

*Open* is four cuts of random venues (260 guards, four feeds, two talkers). *Crowd* is `panic-crush` shortened to three feeds and four talkers, 2 s after 264 guards have gathered.
The video pause for voice was off in both. Frames are anypath transmissions for each base datagram. The crowd's runs vary widely between seeds.

| Change | Without | With | Sample |
|---|---|---|---|
| Rounds | 1 of 3 served, freeze 13.2 s, speech 0.49 | 3 of 3, 1.4 s, 0.97 | `command-takeover`; 1 and 2 seeds |
| Rounds | 2 of 3 served, freeze 18 s | 3 of 3, 0.7 s | `muster-anypath`; 1 and 2 seeds |
| Rounds, where nothing changes | 9.57 frames, and 0.47 ms of acknowledgements | 9.65, and 0.57 ms | Open |
| The previous round's adverts stand in for lost ones | 9.08 frames | 8.72 | Open |
| A second copy where peers are few | Speech 0.91, 960 retries | 0.95, 880 | Crowd, 2 seeds |
| 6 ms for each hop, not 10 | | No difference in frames or speech | Open; crowd, 3 seeds |

Rounds cost airtime: on four nights of three feeds, the enhancement share fell from 0.497 to 0.472. That build sent every second copy, and did not limit requested rounds.

## What failed

- **A tolerance of 2.5 transmissions** was meant to calm the crowd's cost, which moves by 2 to 4 between rounds under load. The false minima returned: 0 of 3 served, against 2.5.
- **Passing the tick on with the round.** The tick overtook the beacons, and then none was new until they caught up. The far end of a chain of eight guards took itself to be isolated and became a bridge. Only beacons advance the tick now.
- **Costs that come with custody data** could lower a neighbor's advert. One offer that had waited in a queue since the previous round gave a dead end a cost of 243 in place of 740, under the new number,
  and spread it over 20 hops. On a cut ring (ideal profile), 6 of 14 seeds froze for 1 to 2.4 s. Such a cost can now only raise an advert, and the worst of 16 seeds is 739 ms.
- **Deleting custody's second attempt along with the cost flood.** Each handover lowers a chunk's cost, so a chunk that has circled has none left for the detour: 1,500 claim timeouts against 100.
  It starts again after a round that raises the cost by over four hops. With *any* rise as the condition, noise used that attempt up too early (4 of 14 seeds over 1 s on a thin ring, against 1 of 16).
- **Rounds at every stall.** An overload stalls media too, which gave three rounds a second. Under an 80% jam they appeared to cost a talker 0.03 of its speech, which is two standard errors.
  With the limits, 24 seeds give 0.890 against 0.896.

## What is worse

The cost flood crossed a hop in 2 ms, and a round takes about 10. On the ideal profile, the freeze behind a cut ring is 677 ms against 606, and 684 against 644 on a thin ring, where 1 of 16 seeds has 1.45 s.
On the field profile the wide ring has 939 ms against 1,210.

Without media, a change takes up to 4 s to reach the costs. The first stream then starts a round after 250 ms of silence.

## Results with the flow controller

| Scenario | Seeds that pass | Longest freeze | Emergency speech |
|---|---|---|---|
| `command-takeover` | 5 of 5 | 0.65 to 0.96 s | 0.989 to 0.995 |
| `muster-anypath` | 4 of 4 | 0.68 to 0.78 s | |
| `muster-keyframe` | 2 of 4 | 1.3 to 4.5 s | |
| `panic-crush` | 0 of 3, with 1 or 2 feeds served | 6.7 to 7.5 s | 0.82 to 0.90 |

[crowd-forwarding.md](crowd-forwarding.md#what-is-left) has the causes of the misses.

Paired nights exist only for an earlier build, with the old admission and unlimited requested rounds. Its three takeover nights served 100% of the feeds against 47%, with speech of 0.99 against 0.80.
Its three panic nights had speech of 0.88 against 0.93; a later build had 0.98 against 0.97 on the first 23 s of two of them. Its four overload nights served 5.25 feeds against 6 (-1.5 to 0),
and alerts took 7 ms longer at p99. Those two were not measured again.
