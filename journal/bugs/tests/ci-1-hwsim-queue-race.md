# ci-1: a race in the test of the driver queue

**Found by:** a CI run, and an analysis of it (model-run).

**Symptom.** `test_4_node_reads_queue_length` sometimes timed out waiting for an empty queue.

**Cause.** `BusyMedium.drop_held_frames` lists the held frames, completes them and closes its socket. A frame that a node sent in between was never completed.

**Fix.** The test stops the nodes with SIGSTOP, and waits until they have stopped, before it frees the medium. Its assertions and timeout are unchanged.

**Cost.** None.

**Test.** The whole hwsim suite passed with a 3 s sleep after the listing, which had left 7 frames queued before.
