# A feed of over 5 Mbps lost the end of each keyframe interval, and nobody was told

**Symptom.** With an 8 Mbps camera one idle radio hop from a screen, the viewer got 279 of 600 pictures and no refusal, while the export had all (wall-clock, 4f563c45).

**Cause.** After each burst, `ForwardingEngine` left twice its duration to the next two hops, also when no hop followed. One stream therefore got at most a third
of the channel, and its queue grew until the next keyframe superseded it. The channel was only a third busy, so no flow was terminated, and the viewer's freezes were shorter than the delay of a refusal.

**Fix.** `BaseRateMeter` detects a base layer of over about 2.5 Mbps. Such a stream is sent without pauses, so it either fits or becomes an overload that the meters see. If one of its base chunks still expires
unsent, the feed is refused with `no_airtime`, and `media_bit_rate_too_high` counts that. Slower feeds are unaffected. **Test:** `HighBitRateTest`.

## Two versions that failed

| Version | Pictures of 600 at 8 Mbps, on two node processes (wall-clock) |
|---|---|
| A source leaves no pause if its burst serves only command, and its first candidate is command | 488 and 577, on two shared cores. It helps only a camera beside command that no guard watches. |
| The same with 0.3 of a pause, and a refusal when a chunk expires and bursts and pauses exceed 70% of the time | 416, on the same cores. The guess was that the claims lacked room. |
| Before the fix, on four idle cores | 399 and 405 |
| The fix, on those cores | 600 and 600 |

The earlier versions were never measured on idle cores, so their loss may have been the host's. Both changed the pacing of every feed beside command. Their patches are in this directory at fb53f2fd.

## The threshold

Simulated on the ideal profile: a chain with lossy hops of 20 m, a camera with one layer, and a talker for half of the time. Each cell has the frames shown of 600, in one run. An asterisk means that the viewer was told `no_airtime`.

| Mbps | Hops | Before | From 4.5 Mbps | From 2.5 Mbps (chosen) |
|--:|--:|--:|--:|--:|
| 3 | 2 | 586 | | 600 |
| 3 | 4 | 334 | | 264\* |
| 4 | 2 | 391 | 391 | 429\* |
| 4 | 4 | 212 | 212 | 91\* |
| 5 | 2 | 249 | 250\* | |
| 5 | 4 | 130 | 60\* | |
| 8 | 1 | | 599 | |
| 8 | 2 | | 55\* | |
| 14 | 1 | | 113\* | |

I first chose 4.5 Mbps, from the capacity of a clean hop. Retries made the same silent loss start at 3 Mbps.

A refused camera is tried again like any stopped feed, so its viewers alternate between the refusal and a few seconds of video, and often get fewer frames than before.
Paired night scores, of this change together with another, are in [location](../../design/location.md#what-it-costs).
