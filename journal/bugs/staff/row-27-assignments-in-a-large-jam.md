# Assignments did not agree after a jam in a large venue

- **Found by:** A search of simulation seeds for `regressions/chaos-7002090` (model-run).
- **Symptom:** On 4 of 40 seeds, 286 devices in one room still disagreed 16 s after the last request. The scenario has a jam, a power loss of every device and no busy time.
- **Causes,** from traces of every message:
  1. Only the pull repaired a lost flood. It needs four datagrams in a row, one of them of 1 kB, and each device tried every 4 to 6 s.
  2. The only holder of a sign-in answered eight requests a second. Its replies waited for up to 6 s in the radio's queue.
  3. Floods kept the channel collapsed. Few handshakes complete after such a boot, so each device counted about 15 backbone members among 220 neighbors. The [sample of forwarders](../media/sim-1-crowded-room.md) never applied, and one routed receipt took 1,000 frames.
  4. In one run of `chaos-941100`, a relay with an empty table sent no digest, so its bridges pushed nothing. It lost four rounds of the pull in a row.
- **Fix:** `CrowdAssignmentPusher` broadcasts the newest assignments while digests stay behind. `Backbone` extrapolates the number of members. An empty table sends its digest while it is behind.
- **Result:** The four seeds and six others agree. In three traces, the sign-ins and moves had spread 5 to 6 s after the last request, except to one device after 11 s.
- **Failed attempts:** At a fixed rate for each neighbor, a lone holder hardly ever broadcast. In the bulk class, its broadcasts waited behind its replies.
- **Cost:** About five datagrams a second in a neighborhood that disagrees. Only the newest datagram of assignments is pushed, so older ones still need the pull.
- **Tests:** `AssignmentForwardingTest`, `BootingCrowdTest`.
