package org.guardmesh.core.routing.uplink;

import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Times an idle guard's rare probes while its site lacks a relay, which the prober may not reach
 * although this guard does, as on another carrier.
 */
final class MissingRelaySearch {
  /** Longer than a relay's restart. */
  private static final long START_DELAY_US = 10_000_000;

  /** A whole neighborhood then probes as often as one prober does on a choked cell. */
  private static final long MEAN_INTERVAL_PER_NEIGHBOR_US = 3_000_000;

  private final NodeContext context;
  private long neededSinceUs = Timer.NEVER;
  private long dueUs = Timer.NEVER;

  MissingRelaySearch(NodeContext context) {
    this.context = context;
  }

  void setNeeded(boolean isNeeded) {
    neededSinceUs = isNeeded ? Math.min(neededSinceUs, context.getNowUs()) : Timer.NEVER;
    dueUs = isNeeded ? dueUs : Timer.NEVER;
  }

  boolean isRunning() {
    return neededSinceUs <= context.getNowUs() - START_DELAY_US;
  }

  /** Returns whether a probe is due, and if so schedules the next. */
  boolean tryProbe(int neighborCount) {
    long nowUs = context.getNowUs();
    boolean isDue = nowUs >= dueUs;
    if (isDue || dueUs == Timer.NEVER) {
      long spreadUs = 2 * MEAN_INTERVAL_PER_NEIGHBOR_US * (1 + neighborCount);
      dueUs = nowUs + context.getRandom().nextLong(spreadUs);
    }
    return isDue;
  }
}
