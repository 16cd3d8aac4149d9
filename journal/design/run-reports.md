# Explaining a run

## Problem

A run of 0.4.0 ended with PASS or FAIL, and PASS only meant that the promises held. On a multi-level venue it printed PASS while serving 1 of 10 feeds,
because a refusal breaks no promise and the metrics leave out viewers without a path. Finding where a feed froze, or what filled the channel, took a patch.

## Airtime by purpose

Datagrams are encrypted, and one holds messages of several classes.

| Option | Verdict |
|---|---|
| Decrypt in the simulator with the venue key | No change to the node, but the traffic class is not on the wire: base video, bulk and control share one access class. It also decrypts each frame once more. Not built. |
| Counters in each node | They count what was queued, not what went on the air: no retries, no drops in the radio's queue. They would also cost every real node. Not built. |
| **The link layer tells its host what it packs** | Chosen. A real node's host does not listen. A new message type appears without any change to the report. |

The labels are kept in weak maps by array identity, because queues drop entries without notice. On `sector-field`, in three simultaneous pairs on a busy
shared machine, `sim --threads 1` took 50.8, 41.0 and 46.5 s of CPU time without the probe, and 49.3, 45.2 and 48.4 s with it: about 3% more, within the noise.
The histories were identical.

The bottleneck is the radio with the busiest 5 s. The busiest second is usually one keyframe, and a mean over the run dilutes the peak with idle time.

## Why a feed froze

The history has each viewer's waits and refusals. The scenario has the faults, and the emulator each radio's load. No node reports where it lost a
frame, so the cause is an inference from time and position, and the report shows the evidence beside it and has an `unknown`.

Two wrong first versions, both seen on random nights:

- A wait ran from frame to frame, so a viewer that was itself paused for 3 s showed a 3.9 s freeze. Its own pause is now left out.
- Only the start of a fault counted. On night 4, four of six feeds froze at 29.0 s and were put down to congestion. 23 guards had restarted at 29.05 s.
  A restart or resumption within 25 m of the path now counts.

The threshold for congestion, half of a second busy, is a judgment. On that night, four waits of under 0.8 s stayed `unknown` at 48 to 49% busy.

## Random nights

The scores come from the product's checker, which now reports each feed and viewer. Against the reference tools, the generator gave the same
venues and events for 30 seeds, and all 14 scores and their intervals were equal on nights 3 to 5 of 0.4.0. Another build's history is checked by this
build, because an older one writes no `feeds.json`.
