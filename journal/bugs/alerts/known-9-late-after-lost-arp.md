# One lost ARP request caused a false `late` mark (partly open)

**Found by:** independent reproduction of the known issues (model-run).

**Symptom:** `false-late-mark-after-lost-arp`. Its routine alert already passed before this change, but an emergency does not wait for a
reply.

**Cause:** All six heads queries were unicasts, within ARP's retry interval.

**Fix:** Every third query is a broadcast with an addressee.

The case failed once more, in four runs on a loaded machine. The logs show a routine record that left before its merge, but not which of two
timeouts released it, so both changed: a lost neighbor restarts the queries, and a slow channel gets 2 s.

An urgent record cannot wait for a reply, so its mark stays possible. A receiver that trusted the sender's wall clock would omit true marks.

No rule at the receiver removes it in general. A device that has shown alert 1 gets alert 2 from a third device, and neither record names the other's chain. It gets the same
bytes if alert 2 was sent first and alert 1 followed the lost disk. It must show alert 2 within 5 s, and mark it in that second history, so it marks it in both.
Only a direct neighbor of the running sender could know better, which was not built.

**Cost:** Two bytes for each query. A boot's first routine alert can wait 2 s on a slow channel, instead of 0.3 s or 1.2 s.

**Tests:** `CatchUpTest.marksNothingLateIfTheUnicastsOfASenderWithALostDiskAreDelayed`, `CatchUpTest.marksNothingLateIfASaturatedChannelDelaysTheQueriesOfASenderWithALostDisk`,
`CatchUpTest.marksNothingLateIfASenderWithALostDiskFirstHearsItsPeerOneWay` (an expected failure for an emergency).
