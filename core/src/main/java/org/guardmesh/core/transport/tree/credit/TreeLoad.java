package org.guardmesh.core.transport.tree.credit;

import org.guardmesh.core.transport.send.Grant;

/** Converts the load around a node into the two scales that its feeds' trees adapt to. */
final class TreeLoad {
  private static final double IDLE_LOAD = 0.12;
  private static final double FULL_LOAD = 0.35;
  private static final double OVERLOAD = 0.6;

  /**
   * The best feeds subtract this share of their allowance from the load, so later ones back off
   * first.
   */
  private static final double ALLOWANCE_SHARE = 0.35;

  /** A higher load counts as this, so that the best feeds never give up their repairs. */
  private static final double MAX_LOAD = 0.65;

  private TreeLoad() {}

  /** Returns 0 on an idle channel, and 1 on a full one, where waiting saves more than it costs. */
  static double getPressure(double load) {
    return getPosition(load, IDLE_LOAD, FULL_LOAD);
  }

  /** Returns 0 up to a full channel, and 1 where more transmissions deliver no more. */
  static double getOverload(double load, double allowance) {
    return getPosition(Math.min(MAX_LOAD, load) - ALLOWANCE_SHARE * allowance, FULL_LOAD, OVERLOAD);
  }

  static double getOverload(Grant grant) {
    // The allowance takes a pass over all streams.
    return grant.getBaseLoad() <= FULL_LOAD
        ? 0
        : getOverload(grant.getBaseLoad(), grant.getAllowance());
  }

  /** Returns the value at {@code position}, from 0 to 1, between {@code start} and {@code end}. */
  static double interpolate(double start, double end, double position) {
    return start + (end - start) * position;
  }

  private static double getPosition(double value, double start, double end) {
    return Math.max(0, Math.min(1, (value - start) / (end - start)));
  }
}
