# A snapshot was appended to a failed one

**Found by:** independent test of durable state (model-run).

**Symptom:** After fsync, ftruncate and unlink failed once, durable pins and suspensions vanished at a restart (`snapshot-appended-twice`).

**Cause:** The retry reused the failed file's name, and then deleted the good generation. An unreadable generation was deleted likewise.

**Fix:** A name is used once. An unread generation is kept, retried and merged.

**Cost:** None measured.

**Tests:** `SnapshotFileTest`.
