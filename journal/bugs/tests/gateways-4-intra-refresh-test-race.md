# The intra refresh test assumed that the radio loses nothing

- **Found by** a run of `RtpAndEvidenceTest.lateViewerDecodesH264WithIntraRefresh` on a loaded host. Picture 59 was missing, and 8 later ones differed from the clip's.
- **Cause.** The radio loses datagrams, and by the code (the run left no trace), `Playout` does not wait for the repair of a missing frame once the next keyframe is complete, and picture 60 was a recovery point. The test joined the frames on both sides of the loss, so ffmpeg refreshed from the wrong picture. Deleting picture 59 from the clip gives the same 8 wrong pictures.
- **Fix.** The test waits for 90 consecutive frames, as it assumed before, and decodes each run of consecutive frames by itself. Each must start at a keyframe. Every decoded picture must still equal the clip's, and a run may lose fewer than 30 pictures to its start, where 59 passed before.
- **Limit.** A decoder that continues across such a loss shows a damaged picture for up to one refresh cycle. Only transcoding could avoid that.
