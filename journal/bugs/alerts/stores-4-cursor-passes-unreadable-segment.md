# A cursor passed an unreadable segment for good

**Found by:** independent test of the node's storage (model-run), on node processes (`cursor-passes-unreadable-segment`).

**Symptom:** A node started out of reach on a read-only or full disk, and could not read an old segment. A client read the later one. The disk worked at the
next start, and the client never got the old segment's alerts, an emergency among them.

**Cause:** An exclusion gives such entries new indexes, but it could not be written. They returned to their old ones, below the cursor.

**Fix:** Until the exclusion is synced, the cursors behind the first gap are valid in that boot only. A later boot resumes at the gap, and skips the records that the cursor lists.

**Cost:** Those cursors are longer. If the client has read over 64 chains behind the gap, it gets some entries again after the restart.

**Test:** `DiskFaultTest.readsASegmentThatWasUnreadableWhileTheDiskWasFull`.
