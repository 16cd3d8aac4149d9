# Absent neighbors blocked unicast to the others

- **Found by:** The work on [link modes](../../design/link-mode.md), as a recorded limit.
- **Symptom:** Unicast was dropped for up to 3 s.
- **Cause:** Datagrams that wait for ARP filled the one send buffer.
- **Fix:** While it is full, each destination gets a socket of its own.
- **Cost:** Up to 128 sockets, which send from other ports than `mesh_port`.
- **Test:** `AbsentNeighborTest`.
