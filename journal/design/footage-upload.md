# Footage upload and honest exports

## Problem

A recorder was one more viewer, so it stored what the network delivered: no shed layers, nothing of a partition, and not the
frames before it joined. Exports hid that. A 21 s outage was marked as 13 s, because the feed expired after 13 s and the export took
that for the camera stopping. Voice outside the screen's own talkgroups was absent, with "Gaps: 0".

## Decisions

**The recorder pulls by content hash.** Options:

| Option | Why not |
|---|---|
| Upload everything | Sends the live bytes again. In `sector-field` (seed 1) the recorder lacked 78 kB of six clips, about 4.5 MB. |
| Ask for missing frame numbers | Numbers restart with each camera start, and the recorder cannot know of frames that it never saw. |
| The source pushes with its own window | Every path ends at command's radios. A puller sees all sources, so it can bound their total and put emergencies first. |

A manifest costs about 18 bytes a frame. The hashes also align the two clocks, since a frame that arrived both ways has a time on
each, and the same block download serves photos. The index of synced hashes is in memory and may forget: that costs airtime only.

**Unacknowledged hops and a plain window.** Simulated, field profile, at 46c441d (0.3.0's media, idle): a 300 x 20 m corridor of 123
patrolling devices, one camera for 66 s, about 60 s of upload. Values are kB of whole clips at the recorder for seeds 1 and 2, in steps
of about 750, then the busiest radio's share.

| Variant | 8 hops | 22 hops |
|---|---|---|
| Halve on loss, one block after a timeout (shipped) | 6,788, 7,500; 0.30 | 2,263, 2,275; 0.12 |
| ... with hop acknowledgements and detours | 6,788, 6,763; 0.35 | 3,019, 3,026; 0.24 |
| Gentle: x0.875 on loss, halve at the first timeout | 6,788, 8,251; 0.33 | 3,019, 2,275; 0.17 |
| Gentle, with hop acknowledgements | 6,788, 6,763; 0.36 | 3,762, 3,026; 0.33 |

The same with a stand-in for the allocator, which drops uploads at any hop that is over 25% busy:

| Variant | 8 hops | 22 hops | Blocks lost at 22 hops |
|---|---|---|---|
| Shipped | 3,782, 3,749 | 1,511, 2,275 | 8% |
| Gentle | 3,782, 3,749 | 2,263, 760 | 16% |
| No decrease below 30% loss | 3,782, 3,749 | 2,263, 3,026 | 21% |
| ... capped at 200 or 130 blocks a second, not 400 | the same | the same | 21% |

The guess was that fading loss, mistaken for congestion, was the whole limit, and that either cure would multiply the rate. Both
were wrong: acknowledgements buy a third more at 22 hops for twice the airtime, and nothing at 8. Ignoring loss buys about 40% at
22 hops and nothing at 8, but keeps sending into a hop that is dropping on purpose. Uploads must not disturb live media, so the timid
window stays.

**Miss.** From Pemberton's far car park (device 2314), 289 blocks were sent in the 43 s after a restart, and 57 requests for one
were lost: under 0.1 Mbps. A trace showed whole seconds without a delivery, presumably faded links that no acknowledgement reports to
the router. The next thing to try is custody by the hop, so that a fade stalls one hop and not the path. Until then, distant footage
mostly arrives when the handheld comes back.

**Exports run in a child process** when the wall asks. An hour's index is some tens of MB (estimated), and the node's serial collector
would pause forwarding for it.

**Only the recorder's wall exports.** Sending exports to other screens would hand them private talkgroups that they are not members of.

**The device key signs.** A separate export key inside the recording was rejected, because each copy of a recording could then sign
forgeries. The recording holds only the path of the credentials.

## Faults that tests found

- The last 500 ms of an emergency were evicted as routine, if they were written after the resolution and began a new clip. A clip is now
  classed by when it was captured.
- An export from the API just after its alert could start before the recorder's next sync, and found no such alert.
