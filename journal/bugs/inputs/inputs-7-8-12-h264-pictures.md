# inputs-7, inputs-8 and inputs-12: H.264 pictures of deviant cameras

**Found by:** independent test of cameras and radio gateways on node processes (model-run).

| Symptom | Cause | Fix |
|---|---|---|
| With a timestamp for each NAL unit, the wall drew 15 of 450 pictures. | A timestamp delimited a picture, so a lone delimiter was published. | A slice with `first_mb_in_slice` 0 starts a picture, and other units wait for the next slice. |
| An SPS, a PPS and an IDR slice in one fragmented unit gave no video. | The unit counted as an SPS. | Every unit is split at start codes. |
| I pictures without an IDR gave no video. | They were no keyframes. | One that is 25 pictures after the last keyframe gets a recovery point. An earlier one may be a scene cut, whose successors reference older pictures. |
| H.265 gave no video and no message. | It was only counted. | It is recognized and named. |
| With a new SPS ID for each keyframe, one file had two sizes. | Each keyframe got every SPS, and the export read the first. | A keyframe gets the SPS that its slice activates. The export follows the same chain, which also repairs stored recordings. |

**Found while reading the rest.** A keyframe just after a loss was dropped with it, which cost a second keyframe interval. Parameter sets in a damaged picture were forgotten. A new SSRC lost 1 s, and a stray
sequence number stopped the stream for as long. A jump of the sequence number cost a keyframe interval, although no picture was missing.

**Tests.** `DeviantCameraTest`. See also [the design](../../design/rtp-inputs.md).
