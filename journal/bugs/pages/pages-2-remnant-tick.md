# "Command connected" returned during an outage

- **Found by:** A model-run check of the pages: see [truthful-pages.md](../../design/truthful-pages.md).
- **Symptom:** It returned for 2 s in 1 of 10 outages.
- **Cause:** From the source: after 4 s without an advance, any tick counted as a restarted counter, including the old one from a neighbor that had got it late. The outages were not repeated on node processes.
- **Fix:** A tick at most 32 behind counts as a restart only after 10 s. A counter that really restarts so close behind passes the old value within about 8 s.
- **Test:** `CommandTicksTest`.
