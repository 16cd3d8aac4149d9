# A suspension arrived seconds after its watermark

- **Found by:** The fault seeds 13000245 and 13000857, then an independent test on node processes (model-run).
- **Symptom:** A suspended guard withheld alerts because a watermark listed it, but lacked the suspension, and so could play media, for 6 s or more. On processes, after a cell's outage, the suspension took 0.75 to 1.0 s if a watermark had come first, and 0.24 s if not.
- **Cause:** A relay flooded a suspension once, but its watermark with every alert. A bridge that got only the watermark fetched for 2 s. After that timeout it ignored every watermark of the same sum, even from a neighbor that had the suspension. Only the slow repair of assignments remained.
- **Fix:** After a timeout, a node still fetches from a verified neighbor that has the suspension, without holding alerts back again. For 5 s, a relay sends a new suspension to its bridges along with alerts.
- **Result:** Failed seeds of `chaos-13000245`: 5 of 12 before, 3 of 12 with the fetch alone, 0 of 12 with both. 13000857 had stopped failing before this change; its history shows a timeout at a marginal radio link, and no suspension afterwards.
- **Limit:** If only the watermark crosses before a partition, the device cannot get its suspension until a holder is in reach.
- **Cost:** Three messages of about 100 bytes for each bridge and suspension. After a timeout, 10 fetches and then one every 5 s.
- **Tests:** `SuspensionCatchUpTest.getsItsSuspensionWithTheNextAlertAfterItsNeighborsHaveTimedOut`, `AssignmentForwardingTest.accompaniesAnAlertOverAnUplinkThatLosesEveryFetch`, `ChaosRegressionsTest`.
