# inputs-5: a large keyframe overflows the default receive buffer

**Found by:** independent test of cameras and radio gateways on node processes (model-run).

**Symptom.** With `net.core.rmem_max` at 212,992, keyframes of 240 kB were lost, and with them 360 to 480 of 480 pictures.

**Cause.** Linux caps `SO_RCVBUF` silently, and charges each packet its whole kernel buffer.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| `SO_RCVBUFFORCE` | It needs `CAP_NET_ADMIN`. It would pass a test that runs as root, and fail under the shipped service. |
| A thread that only reads | It loses the same burst during a garbage collection, or while the sender has the core. |
| Only a warning in `doctor` | The footage is lost until someone reads it. |
| Several sockets with `SO_REUSEPORT`, and a BPF program that selects one by sequence number | Chosen: it needs no privilege and no timely reader. |

The first socket binds without the option, so a port that another process holds still fails. `SocketGroup` empties all sockets before it sorts a batch and passes it on. The reorder buffer alone would
not do: a stall between the reads of two sockets would look like a loss.

**Cost.** Where the limit is low, five sockets, and five to ten more system calls for each batch. Every socket of a group gets a copy of a multicast packet, so a multicast input has only the warning.

**Test.** `SocketGroupTest.holdsABurstOfMoreThanOneSocketsBufferInOrder`.
