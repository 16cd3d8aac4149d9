# Background airtime

All figures are simulated. A throwaway probe in `Transmitter` attributed each radio datagram to its first message, and each byte to its own message.
*Frames* and *airtime* are means for one radio in one second, without the radio's retries and contention. *Nights* are random match nights, seconds 8 to 34.
Nights 2, 5 and 8 have 14 feeds. Nights 1 and 11 have no interface signals. One run each: the counts of periodic traffic repeat within a few percent, and those that follow the media's failures do not.

## Problem

Small frames caused half of the collisions under load, and each 4% of airtime cost 1.5 to 3 feeds. A small frame takes about 60 us before its first byte, and 100 us of contention.

| 0.4.0, frames / us | Night 2 | Night 5 | Night 8 | Night 11 | `idle-field` |
|---|---|---|---|---|---|
| Beacons, with echoes, reports and digests | 2.66 / 257 | 2.87 / 271 | 2.44 / 281 | 2.51 / 286 | 2.63 / 248 |
| Floods, four fifths of them stream announcements | 2.69 / 206 | 2.88 / 221 | 2.86 / 218 | 3.97 / 303 | 0 |
| Gradient and cost floods | 0.62 / 59 | 1.40 / 113 | 1.11 / 91 | 0.59 / 56 | 0 / 13 |
| Routed packets and hop acknowledgements | 0.73 / 51 | 0.62 / 42 | 0.39 / 26 | 0.64 / 44 | 0 |
| Roll call | 0.33 / 33 | 0.39 / 33 | 0.47 / 42 | 0.46 / 49 | 0.16 / 16 |
| Link state | 0.15 / 41 | 0.08 / 31 | 0.21 / 37 | 0.55 / 133 | 0.58 / 226 |
| **Total** | 7.20 / 651 | 8.26 / 715 | 7.51 / 698 | 8.79 / 878 | 3.37 / 503 |

**Wrong guess:** that load multiplies beacons and link state, because collisions look like link changes. Night 2 has the beacon rate of the idle venue.
What grows with load is floods and routed signals.

## Skipping beacons outside the backbone

A longer interval for everyone would slow whatever spreads by beacons: command's ticks, digests, link state and roll call. Behind a doorway, gaps would pass the 0.9 s
after which guards search for an uplink. The backbone is connected and covers every doorway, so its members keep their rate, and the others send every third or fourth beacon.

| Beacons, frames / us | Night 2 | Night 5 | `idle-field` | `surge-routes` |
|---|---|---|---|---|
| Before | 2.66 / 257 | 2.87 / 271 | 2.63 / 248 | 3.10 / 256 |
| Skipping | 1.74 / 187 | 1.68 / 180 | 1.35 / 144 | 1.48 / 133 |

`idle-field` went from 1.97% to 1.49% busy. The first version had two faults:

- Ticks arrive in fewer, larger steps, so the gradient saw false breaks: 6,653 in place of 1,045 on `surge`. With a timeout of three intervals in place of two, an 800-device crop of it has 63-86 in place of 122-174.
- A surge was noticed later, and its outage p99 rose from 654 to 871 ms. A node now stops skipping at 70% of the movement thresholds, or beside an unsettled neighbor.
  The crop's outages on seeds 1 and 2 are 703 and 705 ms (before: 746, 827), and on the field profile 708 and 729 ms (713, 548).

Separate alert digests were sent wherever the last beacon was over 500 ms old, which would have replaced the skipped beacons. They now depend on the members' interval.

## Piggybacked floods

A flood cost about 240 frames on 700 devices, and 14 feeds repeat their announcements three times a second in all. Holding floods to share frames helps little, because floods from different origins
cross a node at different times. A repetition is not urgent, so it now travels only in frames that leave anyway.

| Floods, frames / us | Night 2 | Night 5 |
|---|---|---|
| Before | 2.69 / 206 | 2.88 / 221 |
| Feeds' repetitions piggybacked | 1.59 / 146 | 1.91 / 168 |

## Roll call

From here on, figures are from `airtime.json`: whole-venue frames / ms on air in 36 s, with the radio's retries.

Reports already merged on each hop, yet roll call sent 12,400 frames a night. A batch or its acknowledgement was lost in 5,300 beacons, and each loss caused a unicast.
After a lost acknowledgement, both copies of the reports travelled on to command. Now a batch is retransmitted in the following beacons under its own sequence number,
the receiver drops duplicates, and each acknowledgement is in two beacons.

| | Before | After |
|---|---|---|
| Unicast frames, mean of nights 2 and 4 | 12,392 | 2,562 |
| Unicast frames, `idle-field` | 12,538 | 3,160 |
| Timeouts, night 2 | 5,344 | 772 |
| Age on arrival, p99 and maximum, night 2 | 9.9 s, 11.7 s | 12.4 s, 17.0 s |
| The same, `idle-field` | 9.6 s, 12.6 s | 10.5 s, 13.9 s |

The price is age. The oldest report, plus the 6.6 s until the next, stays under the 30 s limit of contact. Venues of 10,000 devices were not measured.

## All three together

| Mean of nights 0 to 7, frames / ms | Before | After |
|---|---|---|
| Beacons, with echoes, reports and digests | 70,546 / 6,828 | 45,159 / 4,580 |
| Floods | 45,872 / 3,566 | 34,333 / 3,100 |
| Roll call | 16,838 / 1,615 | 3,119 / 548 |
| Routed packets and hop acknowledgements | 11,234 / 769 | 10,618 / 725 |
| Link state | 3,883 / 1,276 | 3,415 / 1,145 |
| **Total** | 148,374 / 14,054 | 96,644 / 10,097 |
| Feeds served, sum over the nights | 28 | 29 |

That is 35% fewer frames and 28% less airtime. **With custody transfer, eight nights show no gain in feeds.**

Recovery from a surge is slower than in 0.4.0. On seeds 1 and 2, measured with the sampling trial below, the outage p99 is 690-692 ms on `surge` (0.4.0, seeds 1 to 5: 435-597) and 640-667 ms on `surge-field` (390-506).
Without signals and with 1.5 ms of processing, `surge` has 907 and 962 ms, against 793 and 1,095 ms before these changes.

## Tried and rejected

Each alone, on night 2 unless stated.

| Change | Gain | Why it was left out |
|---|---|---|
| A beacon leaves up to a third of its interval early, in a small broadcast that is sent anyway | 2% of beacon frames | Few nodes have such a frame at the right time. Full video datagrams have no room, and their higher loss would bias the link estimate; that was not built. |
| Skipping up to 2.3 s in place of 1.4 s | 6% of beacon frames | The members send most of those that remain, and breaks would be found later. |
| Echoes refreshed every 16 s in place of 8 s | 490 ms, 0.4% of all airtime | It doubles the drift in each hop's age bound. |
| A longer backoff of echo requests to rarely heard devices | None | **Wrong guess:** refreshes dominate, not requests. |
| Above 30% load, acknowledge only a third of all routed packets but alerts | 11% of acknowledgements | Few hops are that busy, and a lost feed request delays a join. |
| Above 15% load, link state drops distant repeats and small catch-ups (`capacity-12-field`) | 18% of its airtime, 0.7% of all | The traffic is the tail of the cold start, which falls from 930 to 250 ms a second within 45 s of boot. |
| Above 10% load, floods other than alerts accept a 30% estimated miss in place of 5% | Half of the backups, about 7,000 frames a night | It harms voice; see below. |

**The backups were the tempting one.** With `RoutingBenchmark`, a limit of 30% removed 69% and 75% of them on nights 11 and 5, and floods reached as many devices: 47,532 and 39,852 receptions against 47,557 and 39,172.
But in ten paired runs the worst talker's share was lower by over 0.01 on five and higher on none, with a mean of 0.95 against 0.98, and 0.78 on night 0.
The cause was not traced. Voice trees choose their parents from the copies of an announcement, so reach is probably the wrong measure.

## What is left

Talkers' announcements are the largest purpose: a flood through the venue every 0.7 s or more, 10% of all frames on `capacity-12-field` together with the feeds' first ones.
They renew the floor, so they cannot wait for beacons.

## Sampling the load

`LoadMonitor` samples the channel in its getters, so a metrics scrape changes the estimate. A trial sampled when the node is polled or hears a frame, and is not merged.
Six seeds each of `overload-no-signals` and `regressions/jammed-viewers` show no difference beyond their spread: a mean voice share of 0.96 against 0.94, and a screens' live share of 0.96 against 0.93.
