# An urgent order could not be confirmed during a catch-up

**Found by:** independent test of durable state (model-run).

**Symptom:** `forbidden` behind a backlog of 3,000 (`urgent-order-not-confirmable`).

**Cause:** Only the log was searched for the order.

**Fix:** Open urgent records count too, and a stored confirmation is dropped only when its order has expired.

**Cost:** None measured.

**Tests:** `CatchUpTest.confirmsAnOrderThatIsAheadOfTheBacklogAcrossARestart`.
