# A node that resumed raised an emergency that was resolved during its pause

- **Found by:** An untraced lead from independent testing (model-run). It was reproduced in virtual time.
- **Symptom:** After a pause, a subscription got a resolved emergency in `urgent_alerts`, and its resolution a moment later.
- **Cause:** The socket's queue has the emergency ahead of its resolution, or drops the resolution when it is full. A new subscription also gets the open records from before the pause. Only a [boot](disk-4-resolved-while-off.md) waited for resolutions.
- **Fix:** A poll that is 1 s late starts the same wait and the same query, for 0.3 s. It covers the open records, and those that arrive in the next 0.3 s.
- **Rejected:** The boot's 0.7 s would exceed the [500 ms](checker-1-holds-after-boot-and-listing.md) in which a witness must show an alert. Holding only `urgent_alerts` would let the cursor pass an open emergency, which would then never be raised.
- **Cost:** After such a pause, a subscription with an unread open record waits for up to 0.3 s, and the node sends a few queries. If no informed neighbor answers in that time, the emergency is still raised, as in disk-4.
- **Regression (resume-2):** Each pause restarted a wait in progress. An independent test on node processes (model-run) paused a node for 1.3 s after each 0.25 s of running, and its client got an emergency only after 31 s. A pause no longer extends the wait.
- **Tests:** `PausedEmergencyTest`. Five of its cases fail without the fix, and `raisesAnEmergencyBetweenRepeatedPauses` shows resume-2.
