# Speech in a panic: cheaper forwarding, and feeds that yield in time

All figures are simulated, on the field profile. Nights are crisis seeds, each run once, unless a row names a sample. [overload.md](../../docs/internals/overload.md) has the rules.

## Problem

On every panic night with 25 or 60 presses, all feeds stalled at 18 to 19 s, which is when most listened channels are open. Each node's load was traced every 500 ms, with every anypath frame.

| Night 9, the ten busiest radios | 16.5 s | 17.5 s | 18 s | 18.5 s | 19 s |
|---|--:|--:|--:|--:|--:|
| Utilization in the last 100 ms | 0.51 | 0.63 | 0.82 | 0.85 | 0.83 |
| The load that the detector compared with 0.58 | 0.36 | 0.42 | 0.52 | 0.64 | 0.66 |
| Voice parts dropped | 0 | 0 | 27 | 73 | 64 |
| Sources stopped | 0 | 0 | 0 | 1 | 4 |

1. Retries begin at a utilization of about 0.63, and speech is lost from 0.7. The detector's load lagged by 0.5 s and discounted the path to command, which suits video's deadline and not speech's.
2. Talkers add up to 0.2 a second, and one stop in 0.9 s removes 0.04.
3. The four oldest feeds had a tolerance that lay beyond the collapse, and an allowance with which they returned into it.
4. A routed report took up to 1.1 s to leave the overload. So did a pin.
5. **A voice part took 22 frames on a path of cost 11, and 13 of them were duplicates** within 40 ms of the winner's copy. Video, whose hold-off is four times as long, took 11.

## Duplicates of voice

Night 27, shortened to the peak. Thousands of parts make the count of frames stable to about 1; the speech share of one run is not.

| Change | Frames for each voice part | Age at command, p50 |
|---|--:|--:|
| None | 22.6 | 242 |
| **Another candidate's copy restarts the hold-off** | 19.8 | 232 |
| Voice does not defer to bursts | 22.8 | 243 |
| A limit of 60 ms, and an age budget of 310 ms | 19.2 | 287 |
| Six in ten candidates wait half a limit longer | 19.4 | 261 |
| A linear curve | 24.6 | 264 |
| Restart, and an exponent of 2.5 in place of 1.5 | 20.8 | 209 |
| **Restart, an exponent of 2, no wait from 2.4 units on, and a limit of 40 to 70 ms** | 15.5 | 223 |
| Restart, an exponent of 3, and a limit of 60 to 80 ms | 12.7 | 263, and 23% of the parts late |

The wrong guess was that the best candidates need to be told apart. What pays is that the winner goes at once and the losers wait long enough to learn of it. The chosen curve lies between the two bold rows' and the late one.
It also lowered video's age at command from about 540 to 440 ms, for the same number of frames.

Voice's trees cost as much as its path. Staggering their forwarders by 20 ms and suppressing at two copies saved 15% of their airtime on five nights, but added half again to the requests, and the worst talker fell from 0.93 to 0.91. Rejected.

## Yielding in time

| Step, cumulative | Night 9: visible of 11, speech | 24 | 27 | 114 | 129 |
|---|---|---|---|---|---|
| Before | 4, 0.80 | 1, 0.36 | 7, 0.77 | 2, 0.13 | 4, 0.45 |
| The hold-off, a margin for speech, and stops that do not wait for the last one | 11, 0.97 | 7, 0.79 | 11, 0.95 | 9, 0.79 | 7, 0.80 |
| Flooded stops and pins, a narrow allowance, and spaced voice requests above a mesh share of 0.6 | | 10, 0.91 | | 12, 1.00 | 12, 0.95 |

Nights 114 and 129 have 12 tiles, as has night 24 in the last row, and the runs are cut at different times, so compare only roughly. The steps' parts were not measured alone.
On 64 paired nights, the first step raised panic's visible tiles from 57 to 74% (+3 to +34) and its speech from 0.67 to 0.82 (0 to +0.33), and changed no score of the ordinary nights.

Admitting more still serves no more: a limit of 0.42 without margins served 36 tiles of 55 on five light nights, against 37.

## A false jam without interface signals

On nights 108 and 117, a node at the edge of the traffic measured a dispersion of 3.5 with a mesh share of 0.03 to 0.12. The spacing was its busy neighbors', but it read as a jam.
A panic's alerts then counted as a burst on a jammed channel, and the node's notice suspended all media around it for 2.6 s. A burst now suspends media at once only if the neighbors' mean utilization is over 0.5, or most frames collide.
It still happens at times on night 108, but with 0.7, and with an exemption for a node that catches up, `chaos-920579` and `chaos-7002090` missed alerts.
The same confirmation lets a jam act at the first overdue report: 7 of 7 runs of those scenarios pass with both rules, against 6 without.
The false estimate itself remains: `DispersionMeter` cannot tell a sender's hidden mesh neighbors from foreign traffic.

## The pinned late fight

Its first 3 s add a load of 0.3 to 0.6 around it, and cause most of the remaining failed viewers.
Reserving 0.2 at the nodes within three hops, as soon as the pin's admission is announced, gained nothing on nights 107, 109, 112 and 118: 155 failed guards against 140, and 6 served tiles against 8.
With the narrow allowance, detection already takes about as long as the announcement. [speech-margin-pin-reservation.patch](speech-margin-pin-reservation.patch) applies to the commit that adds it.

Forwarders dropped that feed's first frames as withdrawn, because they were captured before its refusal was announced. A refusal at a camera's start now withdraws nothing.

A pin anywhere in the venue also narrowed the allowance at first, and shortened the detector's wait. On 11 takeover nights the served tiles then fell from 96 to 82% (-24 to -5), because the pinned keyframe alone stopped the third to fifth feed.
That rule is deleted: panics and evacuations narrow the allowance through their speech and their crowd.
