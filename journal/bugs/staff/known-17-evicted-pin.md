# Other changes evicted a durable pin

Found by the independent reproduction of recorded limits (model-run), on node processes (`pin-lost-after-other-changes`).

**Symptom.** An isolated screen's pin vanished after another screen changed 65 feeds.

**Cause.** The table had 64 entries, and treated everything below its evicted version as obsolete.

**Fix.** A screen keeps an entry for every feed, 9 bytes each. It sends the pins and the latest unpins, and an older unpin when another screen still lists that pin.

**Test.** `PinsTest.isolatedPinOutlastsManyChangesOfAnotherScreen`.
