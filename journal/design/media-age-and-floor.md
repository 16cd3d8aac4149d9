# Frame age and floor control

## Age without wall clocks

| Option | Why not |
|---|---|
| Wall clocks | They are hours apart, or step. |
| The sum of residence times | It misses the interface queue, a paused process's socket buffer and a cell's queue. |
| An exchange between each viewer and the source | 210 round trips over up to 23 hops, before the first frame. |
| **Composing each link's clock bound along the data path** | Chosen. It needs no message of its own, and the first symbol is already dated. |

A link's bound alone would reject copies from a neighbor that is not yet verified, which is most neighbors during a surge. So a node also
keeps the best composed bound for each stream. The price is an error of one least one-way delay for each hop: about 7 ms over 23 modelled
hops, but enough to lose far voice on slow hosts ([command-path.md](command-path.md)).

Random fault schedules found two mistakes in the first version, both from treating a lower bound as the time itself:

- The viewer compared the bounds of two keyframes to reject an old stream. Bounds of one stream can go backwards, so it detached and
  attached again in an endless loop. Frame numbers now order one stream, and another stream's frames must be provably newer than the last show.
- A listener that restarted within 400 ms played cached voice a second time. It now drops what may predate its boot.

The [independent check](independent-check.md) found a third with real processes. A fault in the node's clock made one link's bound about
10 ms too late. Because each node kept the best bound from any neighbor, the error went round between forwarders and grew to 280 ms, and
voice 572 ms old was played. The clock was fixed, and a bound now carries its number of links, so that a node never takes its own back.

## The floor

An arbiter for each talkgroup gives no overlap, but it can die or be cut off, and electing one costs more floods than the claims do. Claims
with a total order need neither. The contention window of 120 ms is the time that a flood needs to cross the venue; it is also the whole
grant delay, and listeners build the tree during it. It was not swept.

Ranking a granted claim above a pending one keeps a late rival with a lower ID from taking the floor. A talker that resumes from a pause
longer than the claim's lifetime gives up first, for the same reason.

Bundles of three frames cost 0.25% of a forwarder's airtime; single frames would cost 0.5%. Two empty chunks follow the last, as otherwise
nothing would reveal its loss in time.

## The order of waiting

Among pending claims the lower device ID won, so two guards who alternated kept a screen waiting for 26 s (simulated). A claim now carries how long its button
had been held when the floor became free.

| Option | Result |
|---|---|
| The wait until the claim is sent | Rejected on paper: the loser's next claim has waited longer than the winner's pending one, so they overtake each other in turn. |
| A flooded request from each refused button | Rejected: a venue-wide flood for each refusal. |
| **The wait until the floor became free** | Constant during one contention, and costs at most 2 bytes in a pending claim. |

The order alone does not help a distant button: the release must reach it and its claim must return, which takes twice the 120 ms of contention. So no claim is
granted within 320 ms after the floor became free. A press on a floor that has been free for 200 ms is as fast as before.
