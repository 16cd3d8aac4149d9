package org.guardmesh.lab.timing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the event loops of some viewers spent their joins. The shares add up to 1. */
public record ThreadShares(
    double computing, double inKernel, double waitingForCore, double waitingForInput) {
  static @Nullable ThreadShares sumUsages(List<JoinUsage> usages) {
    double runningMs = usages.stream().mapToDouble(JoinUsage::runningMs).sum();
    double runnableMs = usages.stream().mapToDouble(JoinUsage::runnableMs).sum();
    // The kernel adds a wait when it ends, so one that began before the request counts whole.
    double totalMs =
        Math.max(usages.stream().mapToDouble(JoinUsage::elapsedMs).sum(), runningMs + runnableMs);
    if (totalMs == 0) {
      return null;
    }
    long kernelTicks = usages.stream().mapToLong(JoinUsage::kernelTicks).sum();
    long ticks = kernelTicks + usages.stream().mapToLong(JoinUsage::userTicks).sum();
    double kernelMs = runningMs * kernelTicks / Math.max(ticks, 1);
    return new ThreadShares(
        (runningMs - kernelMs) / totalMs,
        kernelMs / totalMs,
        runnableMs / totalMs,
        1 - (runningMs + runnableMs) / totalMs);
  }
}
