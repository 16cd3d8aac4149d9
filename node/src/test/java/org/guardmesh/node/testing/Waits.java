package org.guardmesh.node.testing;

import static org.assertj.core.api.Assertions.fail;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Polls for a condition. The timeout only ends a test that has already failed. */
public final class Waits {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private Waits() {}

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    waitUntil(description, TIMEOUT, condition);
  }

  public static void waitUntil(String description, Duration timeout, Callable<Boolean> condition)
      throws Exception {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() > deadlineNs) {
        fail("timed out waiting until " + description);
      }
      Thread.sleep(20);
    }
  }
}
