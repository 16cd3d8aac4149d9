# Receipts for frames of a deleted segment

- **Found by:** The independent test of recordings and exports (model-run), case `deleted-segment-receipt`.
- **Symptom:** 108 of 191 frames that a guard held ended up on no disk.
- **Cause:** The index of synced hashes was never invalidated.
- **Fix:** After each sync the writer checks the file key and size of the segments that it wrote. A removal empties the index, and a clip is confirmed only if all its frames are in the index after its own sync. Checking at the manifest alone would miss a removal during the download.
- **Cost:** Up to 256 `stat` calls for each batch. After a removal, or 256 segments, pending clips are downloaded whole.
- **Test:** `SegmentRemovalTest`.
