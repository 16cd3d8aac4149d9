# connect-10: `read_alerts` closes the connection

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** A page of 1,000 texts of control characters got no reply.

**Cause.** The page was limited by count alone, and its JSON exceeded the connection's 4 MiB. Confirmations of many guards could do the same.

**Fix.** A page ends at an estimated 3.5 MB, with its cursor and `current: false`.

**Cost.** Such a page has fewer entries than `limit`.

**Test.** `LargeAndPipelinedRepliesTest.pageOfAlertsEndsBeforeItOutgrowsTheConnectionsBuffer`.
