package org.guardmesh.node.loop;

import java.util.function.LongSupplier;

/** Ends the process if its event loop stalls, so that the service manager restarts it. */
public final class Watchdog {
  /** The loop runs at least once a second, even when the node is idle. */
  public static final long DEFAULT_TIMEOUT_MS = 10_000;

  /** Counting checks instead of time keeps a paused or suspended process from looking stalled. */
  private static final int CHECK_COUNT = 5;

  private Watchdog() {}

  /**
   * Halts with {@code exitCode} once the calling thread's {@code iterationCount} has not changed
   * for {@code timeoutMs}. Interrupting the returned thread ends the watch.
   */
  public static Thread start(LongSupplier iterationCount, long timeoutMs, int exitCode) {
    Thread loopThread = Thread.currentThread();
    return Daemons.start(
        "watchdog",
        () -> {
          try {
            waitForStall(iterationCount, timeoutMs / CHECK_COUNT);
            // The stalled thread may hold the log's lock, or be blocked on the log's pipe.
            Daemons.start("stall-report", () -> logStall(loopThread, timeoutMs)).join(1_000);
            Runtime.getRuntime().halt(exitCode);
          } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private static void waitForStall(LongSupplier iterationCount, long intervalMs)
      throws InterruptedException {
    int unchangedCount = 0;
    while (unchangedCount < CHECK_COUNT) {
      long previousCount = iterationCount.getAsLong();
      Thread.sleep(intervalMs);
      unchangedCount = iterationCount.getAsLong() == previousCount ? unchangedCount + 1 : 0;
    }
  }

  private static void logStall(Thread loopThread, long timeoutMs) {
    Throwable location = new Throwable("stack of the event loop");
    location.setStackTrace(loopThread.getStackTrace());
    Log.error("the event loop has stalled for " + timeoutMs + " ms; exiting", location);
  }
}
