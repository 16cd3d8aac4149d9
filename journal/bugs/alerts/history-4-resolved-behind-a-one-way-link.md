# A node that nobody hears reported a resolved emergency (history-4)

**Found by:** an independent check of recorded client histories on ten node processes (model-run), once in five runs of one seed:
`resolved_reported_urgent` at guard 6, 0.5 s after a fault that drops all that it sends.

**Trace.** One more run did not show it, but the seed fixes the schedule. Guard 6 is suspended, so its client leaves records unread. It is
killed 2 s later, and its restart is due 2.7 to 3.2 s after that, which is when the fault begins. The start holds unread open records
for 0.7 s and asks a neighbor for their resolutions. That query is lost, and the wait ends about 0.5 s into the fault. The failing run's record was not
kept, so this is an inference from the timing. The same steps fail every time in virtual time. It is not core-23: nothing had expired.

**Cause.** The only way to learn of a resolution was to ask. The node did hear its neighbor's beacons, but a digest does not say what is resolved.

| Option | Verdict |
|---|---|
| Keep waiting while a neighbor has a longer log | It would withhold a real emergency for as long as the link is one-way. |
| Put the signed resolutions in beacons | About 150 bytes each, and the load resolves about one a second. |
| Put a filter of the open records in beacons | Absence is ambiguous: the neighbor may never have had the record. |
| **Name the last 16 resolved IDs in beacons, for two minutes** | At most 128 bytes, from about six neighbors at any density. No round trip. |

**Fix.** `ResolutionAnnouncer`. A notice is not signed, so it only removes a restored record from `urgent_alerts`. The record still comes in `alerts`.

**What remains.** Such a node cannot fetch the resolution, so its log shows the record as open until somebody hears it. A node that hears
no informed neighbor at all ([disk-4](disk-4-resolved-while-off.md), [core-23](core-23-returning-device-revives.md)) still cannot know.

**Test:** `RestoredEmergencyTest.omitsAResolvedEmergencyIfNoNeighborHearsTheNode`.
