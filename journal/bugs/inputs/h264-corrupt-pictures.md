# The H.264 input passed corrupt pictures to viewers and to the export

**Found by:** a review of [the rewritten inputs](../../design/rtp-inputs.md) (model-run), then confirmed on two node processes at fe02f859. ffmpeg decoded the export, and a picture is corrupt if its hash is
not among the sender's. Figures are wall-clock, one run each.

| Sender | Corrupt in the export | Cause | Fix | Corrupt after it |
|---|---|---|---|---|
| A recovery point precedes each IDR slice, and one fragment of a keyframe is lost. | 17, and 12 more undecodable, of 149 | Headers wait for the next slice. The lost keyframe's recovery point went to a P picture, which then counted as a keyframe and ended the gap. | Missing data discards the waiting headers, except parameter sets. | 0 of 120, and the gap lasts until the next keyframe |
| The picture after a keyframe brings a new PPS with the same ID, and markers are absent or not yet trusted. | 3 of 93, without a gap | The PPS was stored on arrival, while the keyframe was still open and had yet to get its sets. | New sets take effect at the next slice. | 0 of 93 |
| Three slices in arbitrary order | 120 of 120 | Only the slice with macroblock 0 started a picture. | See below. | 0 of 120 |

The released 4f563c45 did not have the first bug (0 corrupt of 120). It passed unordered slices on as they came, and ffmpeg decoded none of those pictures correctly either.

**Wrong guess.** The size limit counts an unmarked picture and its successor together, but at 2 MiB that rejects no valid frame.

## Arbitrary slice order

A slice also starts a picture if it has a new timestamp, and its header differs from the previous slice's in `frame_num`, `idr_pic_id`, type or use as a reference. The slices are then sorted, because ffmpeg
decodes them wrongly as sent. Once a sender has used another order, the first slice after a loss proves nothing, so that picture is discarded.

**Rejected without building.** The timestamp alone breaks senders that stamp each unit. A repeated `first_mb_in_slice` fails when slices are cut by size, and so start elsewhere in each picture.

**Tests.** In `DeviantCameraTest`: `recoveryPointOfALostKeyframeMakesNoOtherPictureAKeyframe`, `keyframeDoesNotGetTheParameterSetsOfTheNextPicture`,
`slicesInArbitraryOrderAreSorted` and `lossOfTheSliceThatIsSentFirstIsAGap`.
