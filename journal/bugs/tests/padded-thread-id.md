# A test counts one thread as two

- **Found by:** A run of the node module's tests.
- **Symptom:** `NodeMainTest.oneThreadRunsAllStaticInitializersOfLibraries` failed with the thread IDs `"[932"` and `"[932 "`.
- **Cause:** The JVM pads a log decoration to the widest value so far, so a thread's ID gains a space once a thread with more digits has logged.
- **Fix:** The test strips the padding, and still requires exactly one ID. The product is unchanged.
