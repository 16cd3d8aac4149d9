# Aggregating an order's confirmations

All figures are simulated on the field profile, one run each, unless they say otherwise.

## Problem

An evacuation order silenced the all-call, and command had 1,102 of 2,400 confirmations 7 s after the last press. No scenario could give an order, so the
`order` action came first. On a small venue (378 guards, 264 of them in a new crowd, 60 screens) it showed three causes:

- Each confirmation was a routed packet. A new crowd has no routes, so the packets were flooded: 25,464 frames of floods for 378 confirmations.
- Every other retry went to a random screen, and each screen published its own records: 65, where 16 suffice.
- Those records counted as an alert burst: 2,405 suspensions of media, and the all-call fell to 0.40.

## Design

1. **Convergecast.** `BatchForwarder` is roll call's forwarder with its timing taken out. Roll call rides on beacons, which are 2.8 s apart in a crowd, so
   confirmations use unicasts and Nagle's rule instead: an idle node sends at once, and a busy one sends full datagrams and one other batch in each interval.
   Each confirmation keeps its guard's signature, about 100 bytes. A bitmap would be 800 times smaller, but any forwarder could then confirm for anybody.
2. **One publisher.** All screens of a LAN get each batch, and wait by their rank. There is no election, and the guard's own retry is still the guarantee.
   The first version recomputed the rank on each tick. When the lowest screen timed out, the next two moved up together and both published. The rank is now taken on arrival.
3. **Bookkeeping.** `confirmed` records make no storm or burst. A digest's count does not say what a neighbor lacks, so the digest also counts its
   bookkeeping, which costs one or two bytes. A chain of their own would not do: a chain's ID is random, and says nothing of its records.

The stored formats are unchanged.

## Results

The *Pemberton* rows are harsher than `scenarios/crisis/pemberton-evacuation.yaml`: the order comes as the six crowds finish forming, three feeds run, and there is no cell.
*Rounds* is the gradient that command rebuilds in numbered rounds, in its state at the time. *In time* is `order_confirm_share`.

| Venue | Build | In time | Listed | p50, p99 | Worst second of the all-call | Batch bytes | Busiest radio |
|---|---|--:|--:|--:|--:|--:|--:|
| Small | Before | 0.616 | 295 of 378 | 1.0 s, never | 0.40 | | 58% |
| Small | 1 to 3, interval 120 ms, timeout 150 ms | 1.000 | 378 | 0.6, 1.6 s | 1.00 | 0.4 MB | 42% |
| Pemberton | The same | 0.796 | 2,143 | 1.0 s, never | 0.99 | 20.3 MB | 94% |
| Pemberton | With the floods' reverse path | 0.837 | 2,389 | 1.3, 6.8 s | 1.00 | 16.0 MB | 90% |
| Pemberton | No reverse path; rounds, loop damping, the alert class | 0.983 | 2,400 | 0.9, 3.4 s | 1.00 | 4.5 MB | 57% |
| Pemberton | Also interval 70 ms, timeout 80 ms, no wait for an idle publisher | **0.996** | 2,400 | 0.5, 2.4 s | 1.00 | 5.0 MB | 60% |
| Pemberton, other muster points and seed, not tuned on | The same | **0.963** | 2,400 | 0.5, 3.5 s | 1.00 | 6.4 MB | 74% |
| `pemberton-evacuation`, before its east tunnel was staffed | As the 0.983 row | 0.996 | 2,400 | 0.6, 2.4 s | 1.00 | 3.5 MB | 57% |

A full-size run takes about 15 core-minutes, so the changes within a row were not measured apart. The trace attributes most of the step to 0.983 to the rounds: nine batches in ten
then take the best neighbor, and a confirmation takes a median of 17 transmissions instead of 30 on the reverse path. The all-call's share counts connected listeners.

On ten node processes (wall clock, a shared host), all confirmations of two orders were listed within 3 s, although the publisher was killed during the second.

## What failed

- **The small venue hid the real problem,** and so did a 600-guard cut of Pemberton (1.000). At full size the old gradient had loops in the distant crowds.
  Full batches skip the interval, so they circled as fast as the budget allowed, and took 53% of the busiest radio's airtime. A confirmation that reaches a node twice now waits 250 ms.
- **The reverse path of the floods** ([patch](confirmation-reverse-path.patch), for c07e42d0). Orders and `confirmed` records are flooded ten times a second, and each copy carries a cost from nothing,
  so this looked like a free, loop-free gradient. But a flood takes whichever link is first, usable or not. One node's cost was 96, 2,208 and 137 in successive floods,
  the direction changed with each, and a tenth of the confirmations took over 83 transmissions. On the 600-guard cut it cost 57% more bytes than the gradient.
- **Split horizon.** A node avoided for 3 s each neighbor that had sent it a batch, and after a timeout tried every other neighbor in turn. One misdirected batch then excluded
  the only good next hop, and the rest led over links of 24 times the unit cost. It now avoids only a neighbor that timed out, for 1 s, among the best three.

## What remains

- **The records' floods now cost seven times as much as the confirmations:** 83 records, 34 s of airtime against 5 s, and 40% of the busiest radio's. Every device gets every name, so this still grows with the guards.
  A record spends about 32 bytes on a guard. Deriving the text from the IDs and naming each zone once would leave about 20, at the price of a new stored format. It was not built.
- **The second seed misses the limit of 0.99.** Its slowest confirmation takes 4.5 s, and was not traced. One batch in five or six times out there (one in eight on the first seed), and a copy may then travel on beside the original.
- **Many emergencies were left alone.** 150 in 8 s, in a crowd of 264, took 16% of the run's airtime for floods, 5% for receipts and queries, and almost none for repair. The busiest radio was 26% busy, every device had every alert
  within 0.24 s, and the all-call lost nothing.
