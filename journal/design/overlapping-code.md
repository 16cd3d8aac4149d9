# Fewer transmissions for each datagram: an overlapping code, and linear hold-offs

All figures are simulated, on the field profile, with each run made once. [media.md](../../docs/internals/media.md#the-credit-tree) has the rules.
[overlapping-code-experiments.patch](overlapping-code-experiments.patch) applies to fb53f2fd, and has every variant behind a field of the class `T`.

## Problem

Seven of 14 feeds were served. The first guess was that admission is too cautious: with admission and shedding off and no faults, 9 of 9 feeds were served on six of eight venues, at a peak load of about 0.5. The other two collapsed to 1 and 2.
On 16 whole nights of 14 feeds (seeds 101, 104 ... 146), the gain is paid for with broken feeds:

| Change | Served of 14 | Broken feeds, % | Failed viewers, % | Freeze p99, ms |
|---|--:|--:|--:|--:|
| None | 7.0 | 6.7 | 0.31 | 1,023 |
| Admit up to 0.06 more, and reserve half as much for other starts | 7.5 | 15 | 0.58 | 1,277 |
| Admit up to 0.12 more | 7.5 | 24 | 0.67 | 1,189 |
| The same, and stop feeds 0.06 later | 8.1 | 18 | 0.97 | 1,451 |

So the thresholds stay, and a feed must get cheaper. With nine feeds, the trees' symbols and keyframes take 59% of the bottleneck's airtime, and the path to command 28%.

## Trees

Every symbol and reception of four venues' largest trees was traced, with six feeds running.

| For each part, 150 viewers | Transmissions | Viewers that receive one | Viewers to which it is new |
|---|--:|--:|--:|
| Sent unasked | 8.9-14.8 | 17-23 | 6.2-8.6 |
| Repairs | 4.3-6.2 | 15-25 | 3.2-6.1 |
| Requests | 3.7-7.2 | | |

The median viewer hears each chunk 2.6 times over, and yet about 10 of 150 lack a symbol of each chunk. A chunk has only four parts, so the count that arrives varies widely, and a surplus is thrown away.
Replaying those receptions showed how many viewers would still need a repair if a surplus could pay the deficit of earlier chunks:

| Share of the unasked symbols that is sent | Each chunk by itself | With the one before | With two before |
|--:|--:|--:|--:|
| 1 | 8.6-11.1 | 2.5-3.6 | 0.9-1.7 |
| 0.85 | 13-18 | 4.3-7.4 | 2.1-4.5 |
| 0.7 | 20-29 | 7.3-12.9 | 4.1-8.8 |

### Design

A forwarder adds a coded symbol of the previous chunk to each symbol that it sends unasked. A receiver that has the previous chunk subtracts that term, so most receivers lose nothing and wait for nothing.
One that lacks it keeps the symbols, and solves both chunks once they have enough between them. Both terms are rows of one Cauchy matrix, so the header needs only a flag and the padding's length.

Merging two frames into one chunk would save about as much, but delay every viewer by a frame. Including two earlier chunks was not built: the replay promises about 7% more, for twice the wait.

### What each part gains

Five cuts of 240 guards around a night's first fight, with six feeds for 14 s, and without admission, shedding or enhancement. Times are in ms.

| Variant | Airtime of each venue, s | Unasked symbols | Repairs | Requests | Freeze p50; p90; p99 |
|---|---|--:|--:|--:|---|
| Before | 14.2, 17.9, 36.2, 17.3, 23.9 | 18,612 | 9,751 | 6,685 | 337; 630; 1,234 |
| Overlapping symbols alone | 13.7, 18.1, 25.2, 15.9, 23.0 | 16,867 | 7,564 | 5,743 | 303; 424; 558 |
| A viewer that lacks up to half waits for the next chunk | 13.3, 17.1, 24.1, 15.8, 22.2 | 15,312 | 7,915 | 5,186 | 344; 433; 523 |
| **Up to 0.8, and forwarders with a credit under 1 wait too** | 13.1, 16.8, 23.9, 15.4, 22.0 | 16,007 | 6,837 | 4,440 | 380; 467; 549 |

The four stable venues save 6 to 11% of all airtime. The third collapsed before, and no longer does. The cost is a longest gap that is about 40 ms longer for the median viewer, so a quiet channel does not overlap.

### What failed

Each row changes a variant whose mean airtime is 18.2 s.

| Idea | Mean airtime, s |
|---|--:|
| Credit decays 1.7 times as fast, to spend the gain on fewer unasked symbols | 18.9 |
| Credit rises 1.6 times as fast | 18.7 |
| Forwarders yield to 0.8 times as many copies | 18.0, which is noise |
| Their stagger is 1.7 times as long | 18.8 |
| A forwarder skips a chunk that it has completed late | 18.2 |
| Repairs overlap too, and one request names the deficit of both chunks | 22.0. The cause was not found. |

## The path to command

Of all frames on the path, 36 to 41% were duplicates, and under 1% retries. The guess from earlier work was that they come from candidates that miss the acknowledgements for a long time.
Half of them instead follow the winner's copy within 20 ms, from a device whose cost is within half a transmission of the winner's. The hold-off's curve, which was chosen for voice, is nearly flat where the best candidates lie.

Three strips and fields of 260 to 330 guards, with six feeds that only command watches:

| Change for routine video | Frames on the path | Age at command, p50, ms |
|---|--:|--:|
| None: an exponent of 2.2, and no wait from a progress of 2.6 on | 13,203 | 126 |
| Exponent 1.5, to 2.8 | 11,734 | 159 |
| Exponent 1.5, to 3.5 | 11,578 | 192 |
| Linear, to 2.8 | 11,277 | 196 |
| **Linear, to 2.2** | 11,476 | 163 |
| Half of the candidates wait 0.3 of the limit longer | 12,321 | 155 |
| Candidates that hear few copies of the feed wait longer | 12,106 | 167 |
| The same, with exponent 1.5, to 2.8 | 11,221 | 214 |
| Candidates with a weak link to the sender wait longer | 12,824 | 176 |
| Candidates with a progress under 0.4 ignore a first transmission | 13,492 | 135 |
| No batching of parts, and a longer contention after a burst | 13,294 | 126 |
| Later feeds get longer limits, and an age budget of 900 ms | 12,657 | 137 |

The linear curve saves the most for its delay: 13% of the frames for 37 ms. Voice, pinned feeds and awaited keyframes keep the old curve.

## Tests that failed on the way

- `CorridorRefusalTest` reported a live source as `unreachable` for 5.5 s, because the overloaded path lost its probes. The source's announcements kept arriving, so they now count as answers.
- On seed 4 of `overload-no-signals`, an alert took 850 ms under the jam of 90%. The talker yielded to it, as designed, and its release came before its backoff of 1 to 2 s had ended. The limit allows no such press.
  **Nothing was changed for it.** The seed passes again since unrelated changes altered its history, so the test can fail after any protocol change.

## On whole nights

Neither change has paired nights of its own. On nights 101, 104, 110 and 122, both together served 6, 5, 9 and 6 feeds, against 5, 4, 9 and 6 at fb53f2fd.
The [paired scores](earlier-figures.md#random-nights-at-3d2f0868) include the [choked cell](cell-offload.md), the [repair of stalled chunks](evacuation.md#a-weak-link-into-the-crowd), and changes to alerts and location.
Together they serve 1.6 more of 14 feeds, and lower the enhancement share from 0.32 to 0.27 to 0.29.

Most of that loss came from a rule that withheld enhancement for 1 s beside a stalled chunk, which is now deleted. Ten nights of three feeds (102, 105 ... 129):

| Change | Enhancement share | 95% interval of the difference |
|---|--:|---|
| None | 0.317 | |
| **Without that rule** | 0.354 | +0.022 to +0.054 |
| With it, and without overlapping symbols | 0.328 | +0.004 to +0.018 |

One flaw is open: a burst of an incomplete chunk marks the chunk as sent, so a later custody offer of it starts without data.
