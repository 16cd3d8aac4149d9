# The console

## Keeping the wall smooth

Twelve feeds are 360 pictures a second. Without a GPU, Chromium takes 8.5 ms to convert one 720p picture to RGB, which would be three
seconds of the page's thread each second. Wall-clock means over the 180 frames of the demo clip, on a shared 32-core machine:

| Conversion in a worker | One worker, ms | Twelve workers, ms |
|---|---|---|
| `createImageBitmap`, scaled to the tile | 8.8 | 27 |
| `createImageBitmap`, full size | 8.5 | 28 |
| `drawImage` on an `OffscreenCanvas` | 8.3 | 34 |
| (Decoding VP8) | 2.8 | 3.0 |

So each feed has a worker, which returns a bitmap at the tile's size. I expected scaling to save conversion time, and it does not. I did not find
why twelve workers are three times slower each; it puts a software-only wall close to its limit at 30 pictures a second.

The worker could draw on the canvas itself, but the deadline check would then need a second copy of the clock mapping. The page's thread checks
each bitmap and attaches it. When conversion falls behind, the player skips enhancement frames: on two cores, and at a load average of 150 to
200, tiles ran at 9 to 18 pictures a second while the page kept 54 to 58 animation frames a second.

Lists show at most 60 rows, reuse their elements, and render at most four times a second. Regrouping all 10,000 alerts on each change proved cheap
enough, so there is no incremental index.

## Which alerts sound

Backlog must be silent, but no promise may depend on wall clocks. The sender's timestamp alone would silence a real emergency from a handheld
with a wrong clock. The node's `current` flag alone would sound an hour of old alerts when a partition heals. The page uses the timestamp only within
10 s of being cut off. What remains: in a group without command, an emergency from a clock that is over a minute slow is listed but silent.

## Found by looking at screenshots

| Seen | Change |
|---|---|
| Every picture was stretched to 2:1, and every test passed. A bitmap does not change its canvas's layout size. | The canvas takes the bitmap's size, and a test checks the ratio. |
| The order form defaulted to the screen's own zone. | No default, and a hold to send. |
| One tap discarded an unsent emergency, and one click ended an evacuation. | No discard for emergencies; End is inside the order's details. |
| Pinning hid Close, which moved Unpin to where Enlarge had been. | Close is disabled in place. |
| "Close" beside "Resolve" read as closing the incident. | "Hide". |
| 2,400 guards were unreadable on the small map. | Enlarge, and larger crosses. |
| At 320 px, the warning took four lines and the talkgroup was cut off. | The warning takes the whole header. |

## Found by tests

A refusal that arrived while frames were still in the decoder was cleared when they were shown, so the tile said "delayed or lost" where the
node had said that the radio was overloaded. A frame now ends a refusal when it arrives.

The latency benchmark caught a regression in the mesh: tap to picture went from 241 ms at the 95th percentile to 491 and 483 ms. Timing the node's first frame
apart from the first picture showed that the page accounted for only 40 ms of the median. After changes to how a new watch starts, it is 277 to 287 ms.

## Testing

The acceptance tests observe the pages from outside, by wrapping browser interfaces, so the console has no test hooks. The camera file carries each
frame's index as a barcode, which is read back from the viewer's canvas. Speech must correlate with the source file, and not with the same file reversed.
Tests wait for outcomes and never for a fixed time, and faults last until the test ends them. They passed pinned to two cores of a loaded machine.
