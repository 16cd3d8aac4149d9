# An open page kept expired records

- **Found by:** The independent test of clients and connectors (model-run).
- **Symptom:** After 27 h, pages showed an order and an emergency that no node had.
- **Cause:** No event reports an expiry.
- **Fix:** The page reads the node's oldest record every 5 s. When it changes, the page rereads the log and drops what is missing. That costs one backlog for each round of expiry. A round that leaves the oldest record shows only with the next.
- **Test:** `alert-log.test.js`.
