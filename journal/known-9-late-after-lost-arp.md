# One lost ARP request caused a false `late` mark

**Found by:** independent reproduction of the known issues (model-run).

**Symptom:** `false-late-mark-after-lost-arp`. Its routine alert already passed before this change, but an emergency does not wait for a
reply.

**Cause:** All six heads queries were unicasts, within ARP's retry interval.

**Fix:** Every third query is a broadcast with an addressee.

**Cost:** Two bytes for each query.

**Tests:** `CatchUpTest.marksNothingLateIfTheUnicastsOfASenderWithALostDiskAreDelayed`.
