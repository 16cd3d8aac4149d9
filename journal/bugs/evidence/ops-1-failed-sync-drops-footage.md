# ops-1: A failed sync discarded footage

- **Found by:** The independent check of the operator's tools (model-run), on node processes, case `failed-sync`.
- **Symptom:** A handheld's syncs failed for 2 s of an emergency, out of contact. 28 of 132 frames were lost.
- **Cause:** `ClipWriter` kept the frames of a failed write only if the disk was full.
- **Fix:** They wait in memory after any failure, and are written to a new clip. An export drops the repetition of frames that had reached the previous one. A first version failed on processes if deletions failed too (`failed-sync-restart`): the retries' files stayed, and one hid a crash's loss. A start deletes them, and the marker of waiting frames names the next index.
- **Cost:** A failing disk holds up to 4 MiB of memory, as a full one does. Older frames are dropped, with a `gap` row.
- **Test:** `FootageRetentionTest.framesOfFailedSyncsAreWrittenAgain` and `filesOfFailedRetriesNeitherStayNorHideTheLossInACrash`.
