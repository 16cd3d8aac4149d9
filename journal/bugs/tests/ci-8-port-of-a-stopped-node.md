# Another test could take the port of a stopped node

- **Found by:** An independent review of the tests (model-run), from the code. No run has shown it.
- **Cause:** Browser tests restart a node of `LocalNodes` on its former port, which was free in between. Three other test classes ask the system for ports at the same time.
- **Fix:** A socket that never listens holds the port, as in `Cluster`.
- **Test:** `LocalNodesTest`, in which another socket bound the port before the fix.
