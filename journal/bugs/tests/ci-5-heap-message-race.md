# `sim` sometimes ended with a bare `OutOfMemoryError` (ci-5)

- **Found by** `SimMemoryTest.venueThatExceedsTheHeapGetsAMessage`, on some runs on a busy machine.
- **Cause,** from the source. `LockstepPool.close` only woke its workers, and linked a method reference to do so, which needs heap. Until a worker ended, it kept the
  whole simulation reachable, so printing the message could exhaust the heap again.
- **Fix.** `close` allocates nothing, and waits for the workers.
- **Cost.** One thread's wake-up for each `runUntil`.
- **Test.** `LockstepPoolTest`.
