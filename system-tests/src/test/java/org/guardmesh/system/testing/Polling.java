package org.guardmesh.system.testing;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits for outcomes. The timeout only ends a failed test, and is no limit on speed. */
public final class Polling {
  public static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("timeoutS", 120));

  private static final Duration INTERVAL = Duration.ofMillis(100);

  private Polling() {}

  /** Repeats {@code assertion} until it passes, and rethrows its last failure on timeout. */
  public static void waitUntil(Runnable assertion) {
    long startNs = System.nanoTime();
    while (true) {
      try {
        assertion.run();
        return;
      } catch (AssertionError failure) {
        if (System.nanoTime() - startNs > TIMEOUT.toNanos()) {
          throw failure;
        }
        LockSupport.parkNanos(INTERVAL.toNanos());
      }
    }
  }
}
