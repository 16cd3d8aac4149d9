# A feed of over 5 Mbps loses the end of each keyframe interval, and nobody is told

**Status:** traced, not fixed. Two versions of a fix are built, and not merged.

**Symptom.** With an 8 Mbps camera one idle radio hop from a screen, the viewer got 279 of 600 pictures and no refusal, while the export had all (wall-clock, 4f563c45).

**Cause.** After each burst, `ForwardingEngine` leaves twice its duration to the next two hops, and four times after a burst of a large keyframe. It does so also when no hop follows. One stream therefore gets at most a third
of the channel, and its queue grows until the next keyframe supersedes it. `media_dropped_expired` counts those chunks: none had reached its deadline. The channel is only a third busy, so no flow is terminated,
and the viewer's freezes are shorter than the delay of a refusal.

The table has the frames that reach a screen over one clean hop, of 600 (simulated on `TestNetwork`, which has no contention; a keyframe of four times the size each second).

| Mbps | 2 to 5 | 6 | 8 | 12 |
|---|---|---|---|---|
| As built | 600 | 457 | 302 | 161 |
| Without the pause | 600 | 600 | 600 | 600 |

## The first version

[The patch](high-bit-rate.patch) applies to 3e0e8dc1. A source leaves no pause after a burst that serves only command, if its first candidate is command itself.

| Pictures at the viewer, of 600, at 8 Mbps | As built | With the patch |
|---|---|---|
| Simulated, as above | 302 | 600 |
| Two node processes on two shared cores (wall-clock) | 279 (4f563c45), 255 | 488, 577 |
| `media_claim_timeouts` in those runs | 316, 496 | 1,112, 1,368 |

It changes the transport and has no paired night scores. The extra claim timeouts are not explained. It also helps only a camera beside command that no guard watches: over more hops the pause is needed.
There, a feed whose base chunks keep being superseded at their source should be refused with `no_airtime`.

## The second version

[high-bit-rate-refusal.patch](high-bit-rate-refusal.patch) applies to a8ac888f, and adds `HighBitRateTest`. It is not merged either: it has no paired night scores, and real nodes still lose pictures.

1. A source pauses for only 0.3 of a burst that serves only command, if its first candidate is command itself.
   The guess was that the claims lacked room, but the short pause did not help: 416 of 600 pictures and 903 claim timeouts (wall-clock, one run on two cores, during the nodes' warm-up). The simulation does not show that loss.
2. Over more hops, a feed is refused with `no_airtime` when a base chunk expires unsent, and the nominal time of its bursts and pauses exceeds 70% of the elapsed time.
   Nominal time keeps a jam from triggering this, and the expiry keeps a feed that works from being refused.
   With no expiry and a limit of 100%, 6 Mbps over two hops lost a third of the frames for over 6 s without a refusal.

| Hops | Mbps | Frames of 180 (simulated as above) | Refused |
|--:|--:|--:|---|
| 1 | 8 | 180 | No |
| 1 | 14 | 103 | Yes |
| 2 | 4 | 180 | No |
| 2 | 5, 6 | 99, 84 | Yes |

A refused camera is tried again like any stopped feed, so its viewers alternate between the refusal and a few seconds of broken video.
