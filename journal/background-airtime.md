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
