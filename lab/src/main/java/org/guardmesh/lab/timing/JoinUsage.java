package org.guardmesh.lab.timing;

/**
 * What a real node's event loop did from a request for video to its first frame.
 *
 * @param runningMs on a core, in user mode or in the kernel
 * @param runnableMs waiting for a core
 * @param userTicks with {@code kernelTicks}, the system's coarse split of {@code runningMs}
 */
public record JoinUsage(
    int device,
    int source,
    double watchMs,
    double elapsedMs,
    double runningMs,
    double runnableMs,
    long userTicks,
    long kernelTicks) {}
