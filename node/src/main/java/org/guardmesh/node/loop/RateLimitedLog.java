package org.guardmesh.node.loop;

/** Logs a condition that can recur with every frame, at most once in 10 s. */
public final class RateLimitedLog {
  private static final long INTERVAL_NS = 10_000_000_000L;

  private long nextNs = System.nanoTime();

  public void warn(String message) {
    long nowNs = System.nanoTime();
    if (nowNs - nextNs >= 0) {
      nextNs = nowNs + INTERVAL_NS;
      Log.warn(message);
    }
  }
}
