# RTP inputs trust the bitstream, and report every discard

**Problem.** Nine bugs of the inputs ([bugs/inputs](../bugs/inputs/)) had two causes in common. The input believed RTP's header, which real senders get wrong. And a discard raised only a counter, so the export said "Gaps: 0".

## What other receivers do

From the sources and issues that were opened. Each file is one stored version, and may not be the newest.

| Receiver | Finding |
|---|---|
| retina (`src/codec/h264.rs`; issues 13 and 68) | It ignores a marker or a new timestamp after a unit that cannot end a picture, because Reolink cameras mark an SPS and give it the previous picture's time. V380 cameras send an SPS, a PPS and an IDR slice as one FU-A. |
| gortsplib (`pkg/format/rtph264/decoder.go`) | It splits units at start codes, and takes a zero length in a STAP-A as padding. A marker ends a picture. |
| ffmpeg (`libavformat/rtpdec_h264.c`) | It ignores an FU-A's end bit, and leaves picture boundaries to its bitstream parser. |

## Decisions

**The bitstream starts a picture, and a marker may only end it sooner.** ffmpeg's way alone delays every picture until the next one. So the input learns from the first keyframe whether markers end pictures, and
stops trusting them once a slice follows one. A marked picture with fewer slices than its predecessor waits, which costs one frame interval, and saves a keyframe interval when a marker is misplaced.
This broke arbitrary slice order, [which slice headers now reveal](../bugs/inputs/h264-corrupt-pictures.md).

**A missing sequence number is no lost picture** if the pictures on both sides are whole, and their interval is under 1.5 times the shortest so far. Checking H.264's `frame_num` instead would not serve VP8,
and it can wrap after 16 pictures. B pictures make the shortest interval negative, so their streams wait for a keyframe as before.

**A new stream waits instead of being dropped.** If the old one sends again, the new one is a second sender. Otherwise it is replayed with its arrival times. A short timeout for every sender would let a
second camera take over during the first one's hiccup, so only the same socket gets 100 ms. [A review changed both timeouts](../bugs/inputs/stream-succession.md).

**Packets that waited while the node did not run are dated at the start of that pause.** They were dropped if no timestamp bounded their age. The new gap rows showed the cost on a loaded host:
a stall at a stream's first packets lost a keyframe interval, 30 of 240 pictures (wall-clock).

**A discard is a marker in the clip.** It is signed and uploaded like a frame. Two alternatives needed no new kind of frame. Skipped frame numbers cannot show a loss at a stream's end, or its cause,
and API clients may skip numbers freely. An undecodable placeholder frame would fall under the export's threshold of 500 ms.

## Not solved

- A sender that stops its RTP clock without sender reports still looks delayed ([known-18](../bugs/inputs/known-18-rtp-age-without-reports.md)). Its video is now stored, as its speech was.
- An 8 Mbps camera on one idle radio hop: the input passed 600 of 600 pictures and the export had all, while the viewer got 279 and the source counted 1,606 `media_dropped_expired`
  (wall-clock, one run of 4f563c45 on two shared cores). The loss is behind the input, [in the pacing of the send path](../bugs/inputs/high-bit-rate.md).
