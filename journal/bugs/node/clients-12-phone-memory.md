# clients-12: a node with a phone exceeds 128 MB

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** With a roster of 2,460 and a phone that publishes, watches, talks and reconnects, the peak was 139 to 142 MiB.

**Cause.** Native memory tracking showed a peak of 29 MiB in the C2 compiler's arenas and 18 MiB of compiled code, beside a heap of 23 MiB.

**Fix.** The launcher runs a node that has `phone_interface` with C1 alone. The peak is 102 MiB.

**Tried first.** A lower `MaxNodeLimit` gave 128 MiB, no inlining of `sun.security` 129, both with Netty 127, and `TrimNativeHeapInterval` 139. None leaves a margin.

**Cost.** In the first 80 s of that load the node took 18 s of CPU time, against 28 s with C2 (one pair of runs, on a loaded machine). In the long run C1 costs more: [node-cost.md](../../design/node-cost.md) measured half as much again.

**Test.** `ReleaseArchiveIT.runsOnlyANodeWithAPhoneWithoutTheOptimizingCompiler` checks the JVM's setting. The memory figures are from the reproduction on node processes.
