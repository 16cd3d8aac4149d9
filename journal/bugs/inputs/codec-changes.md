# A wrong or changed codec left no gap, and an idle gateway failed `doctor`

**Found by:** a review of [the rewritten inputs](../../design/rtp-inputs.md) (model-run), then confirmed on two node processes at fe02f859. Figures are wall-clock, one run each.

| Sender | Symptom | Cause |
|---|---|---|
| VP8 with one-byte descriptors, to an H.264 input | No video, counter or log line, and `doctor` said `ok`. | The descriptors 0x10 and 0x00 read as unit types that a decoder ignores. |
| ffmpeg's H.264, to a VP8 input | 4 frames of noise went live, without a warning. | A STAP-A reads as the first packet of a VP8 keyframe. |
| H.264, then H.265 with a new payload type, then H.264 with a third and no new parameter sets | 90 of 180 pictures in the export, and "Gaps: 0" | Another payload type counted as metadata for 15 s, unless it had an SPS. |
| 1.5 s of G.711 between Opus | "Gaps: 0" | Other speech counted as a gap only 2 s after the last frame. |
| Comfort noise and keepalives while idle | `doctor` failed. | They shared the counters of discarded media. |

**Fix.** Each video input recognizes the keyframes of H.264, H.265 and VP8 by their signatures. A stream whose latest keyframe is in another format is discarded under that name. An IDR slice is a signature
too. Full-size packets of an unknown type are a gap once the stream has paused for 1 s. G.711 is a gap at once under the stream's SSRC, and after 200 ms under another.
DTMF, comfort noise and keepalives have their own counter. All five cases now show their cause, and the third exports 180 of 180 pictures.

**Rejected without building.** Judging single packets, as for H.265's headers: most packets of one format are valid in the other. Letting any payload type replace a paused stream: a camera's metadata would
then cost a keyframe interval after each static scene.

**Tests.** `DeviantCameraTest.otherCodecBetweenTwoKeyframesIsANamedGap` and its neighbors, `OpusDepacketizerTest.shortG711BetweenOpusIsAGap`, `RtpChecksTest` and
`RtpGatewayTest.emptyDatagramAndStunAreKeepalives`.
