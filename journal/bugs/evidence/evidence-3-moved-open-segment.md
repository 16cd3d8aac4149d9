# Recording into an unlinked file (also outside-1)

- **Found by:** The independent test of recordings and exports (model-run), case `moved-open-segment`, and the cases `moved_segment` and `late_mount`.
- **Symptom:** 179 of 179 emergency frames were on no disk while the state was `recording`.
- **Cause:** The writer never checked that its path still named its file, and numbered segments from the directory.
- **Fix:** It checks before and after each batch, starts a new segment, and stores the alert log and keyframes again. `last-segment` keeps names unique. A copy followed by a deletion still loses what was appended in between: that is the deletion of a file.
- **Cost:** One more synced file for each segment.
- **Test:** `SegmentRemovalTest`.
