# An emergency waits for the only bridge of a jammed crowd

- **Found by:** The independent check of the alert deadline fixes (model-run), in the reproduction on node processes `lone-bridge`.
- **Symptom:** 32 guards under a 75% jam lose their screen, and one of them has a cell with a round trip of 400 ms. Four emergencies reached command after 6.4, 5.3, 4.2 and 1.5 s. Before the [spread of elections](row-1-alert-deadline.md), they took 0.3 to 0.9 s. With 48 simulated guards, they took up to 9.5 s.
- **Cause:** `BridgeElection` waited up to 200 ms for each radio neighbor, as if all of them had coverage. Only the guard's own unsaved alert ends the wait, and a crowd saves an alert at once.
- **Fix:** The wait is limited to 3 s. That keeps the 5 s deadline, but an emergency still comes later than without the spread.
- **Test:** `LoneBridgeTest`.
