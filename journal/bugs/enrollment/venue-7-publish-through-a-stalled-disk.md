# Publishing through a stalled disk timed out

- **Found by** an independent review of the venue fixes (model-run), by reading.
- **Symptom.** "no guardmesh node answers" after 15 s, with only the first update of a revocation applied.
- **Cause.** Each reply waited for the data directory without a timeout, and tried the second copy only after a failure.
- **Fix.** The node syncs the copies concurrently, and replies `durable: false` after 10 s. The publisher sends a key change with `sync: false` up to its
  last update. A staff list still waits for each update until one fails, or a slow disk would fall more than 10 s behind.
- **Cost.** A disk that needs over 10 s fails the command, which can be repeated.
- **Test.** `UpdateSyncTest`, `UpdatePublisherTest.waitsForTheDiskOnlyAfterTheWholeKeyChange`.
