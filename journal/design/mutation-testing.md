# Direct tests of the media policies, checked by mutation

## Problem

In 0.4.0, 427 of 428 core tests passed with 15 deliberate faults in the policies. Only whole simulations noticed such a fault, as a worse score that named no rule.

## Options

| Option | Outcome |
|---|---|
| Construct each class with its collaborators | Kept for the classes without I/O (`Credit`, `HoldOff`, `PartTable`, `AdmissionController`, `BranchRoute`). `CreditTest` stopped compiling in two of the tuning steps, because it calls methods that tuning changes. |
| A real `Transport` among scripted neighbors (`TransportFixture`), and a real `RadioAirtime` under synthetic load (`AirtimeFixture`) | Chosen for the rest. When `CreditSender`, `RequestDelays` and `Acknowledger` were split out, these tests compiled unchanged. |
| Assert each constant | Not tried: it would kill more mutants, and prove only that the constants are unchanged. |

The tests assert orders and bounds, such as "a receiver with more progress forwards sooner" and "a refused flow resumes within a second".
That did not make them immune to tuning: each large change of constants broke up to 8 tests, mostly those whose load lay close to a threshold.

## Results

```sh
mvn -Dquick -Pmutation -pl core process-test-classes
```

This runs PIT 1.30 with its default mutators, against the direct tests alone, and writes `core/target/pit-reports`. It took 6 minutes of wall-clock time with 4 threads on a shared 32-core machine.
A timeout counts as a kill, and a mutant without coverage as a survivor. The policies were still being tuned, so the two runs mutated different code, and the release differs slightly from both.

| Classes | First run | After closing gaps |
|---|---|---|
| `AdmissionController` | 19 of 23 | 19 of 23 |
| `CongestionMeter` | 61 of 71 | 69 of 83 |
| `Terminator` | 55 of 82 | 66 of 93 |
| `RadioAirtime` | 37 of 52 | 43 of 56 |
| `Reservations` | 9 of 9 | 8 of 8 |
| `StreamWriter` | 58 of 77 | 58 of 91 |
| `HoldOff`, `PartTable`, `AnypathCost` | 111 of 117 | 111 of 115 |
| `AnypathForwarder`, `Acknowledger` | 117 of 213 | 144 of 207 |
| `Credit` | 19 of 22 | 29 of 31 |
| `CreditTree`, `CreditSender`, `TreeLoad` | 134 of 239 | 182 of 257 |
| `Requester`, `RequestDelays` | 169 of 273 | 189 of 274 |
| `RequestResponder` | 62 of 91 | 75 of 105 |
| `PreviewPublisher`, `PreviewViewer` | 29 of 32 | 29 of 32 |
| All, with the smaller classes | 1,035 of 1,493 (69%) | 1,222 of 1,627 (75%) |

| Mutator | Killed in the second run |
|---|---|
| Replaced return value | 161 of 180 (89%) |
| Negated condition | 535 of 632 (85%) |
| Removed call | 130 of 171 (76%) |
| Changed arithmetic | 326 of 440 (74%) |
| `<` for `<=` and the reverse | 65 of 197 (33%) |

Boundary mutants mostly compare times in microseconds or loads, where equality practically never occurs. Without them, 81% are killed.

## What the first run showed

Line coverage was 97%, and yet these could be deleted unnoticed. Each now has a test.

- The rank order of parts. The test that claimed to check it compared voice with video, which the link layer orders by itself.
- The retries and repeated requests that count towards termination.
- The rule that only a termination near the source stops a feed there.
- The longer waits and the faster loss of credit under load: every test of the tree ran on an idle channel.
- A source's pause between bursts, and the renewal of a subscription on the LAN.

## What still survives

- The sizes of random delays, and deferrals to an overheard burst. They matter only with collisions, which the test network lacks.
- In `StreamWriter`: the end of a hold after a jam, the order in which refused feeds resume, and resends.
- In `Terminator`: the allowance while voice is late or the channel is jammed.
- The uplink's rate control, of which 39 of 59 mutants are killed.

Custody, repair and the lease tree have direct tests, but are not mutated.

## A fault that the tests found

A member asked for chunks that had expired. If the sweep removed an expired chunk before the requester next looked at it, the chunk and its successors were discovered anew, with a new lifetime.
`ChunkWindow` now remembers the sequence below which all chunks have expired.
