package org.guardmesh.core.routing.gradient;

/**
 * Tracks command's counter, whose advance proves that a mesh path exists. The counter wraps, so it
 * is compared as a serial number (RFC 1982).
 */
final class CommandTicks {
  /** A path that has brought no new tick for this long does not exist. */
  static final long PATH_TIMEOUT_US = 2_000_000;

  /** Cheaper neighbors that are this silent and this far behind a costlier one lead to a break. */
  private static final int BREAK_INTERVALS = 3;

  private static final long MIN_BREAK_TIMEOUT_US = 450_000;

  private static final int MIN_BREAK_TICKS = 4;
  private static final long NEVER_US = Long.MIN_VALUE / 2;

  /** The newest tick from any neighbor, which proves that some path exists. */
  private int newestTick;

  private long newestUs = NEVER_US;

  /** The newest tick from a cheaper neighbor, which proves that this node's own paths exist. */
  private int pathTick;

  private long pathUs;

  /** The last tick that came over a path that then broke. */
  private int staleTick;

  private long breakUs = NEVER_US;

  long getAgeUs(long nowUs) {
    return nowUs - newestUs;
  }

  int getPathTick() {
    return pathTick;
  }

  /** Returns the next tick. Screens and wired radios share the counter by taking the maximum. */
  int advance() {
    pathTick = ++newestTick;
    return pathTick;
  }

  /** Moves a tick source's counter up to a neighbor's. */
  void catchUp(int tick) {
    newestTick = tick - newestTick > 0 ? tick : newestTick;
  }

  /**
   * Records the tick of a neighbor that has a path. After a long silence any tick counts, as the
   * counter may have restarted and every remnant of the old path has timed out.
   */
  void onTick(int tick, long nowUs) {
    if (tick - newestTick > 0 || getAgeUs(nowUs) > 2 * PATH_TIMEOUT_US) {
      newestTick = tick;
      newestUs = nowUs;
    }
  }

  /** Records a tick from a cheaper neighbor. */
  void onPathTick(int tick, long nowUs) {
    pathTick = tick;
    pathUs = nowUs;
  }

  boolean isFresherThanPath(int tick) {
    return tick - pathTick > 0;
  }

  /** Returns whether the next tick is overdue, and none has arrived since {@code timeUs}. */
  boolean isOverdueSince(long timeUs, long beaconIntervalUs, long nowUs) {
    return newestUs < timeUs && getAgeUs(nowUs) >= getBreakTimeoutUs(beaconIntervalUs);
  }

  /** Returns whether {@code tick}, from a neighbor that is not cheaper, reveals a break. */
  boolean revealsBreak(int tick, long beaconIntervalUs, long nowUs) {
    return nowUs - pathUs >= getBreakTimeoutUs(beaconIntervalUs)
        && tick - pathTick >= MIN_BREAK_TICKS;
  }

  private static long getBreakTimeoutUs(long beaconIntervalUs) {
    return Math.max(MIN_BREAK_TIMEOUT_US, BREAK_INTERVALS * beaconIntervalUs);
  }

  /** Marks the ticks so far as stale, and follows the path that has brought {@code tick}. */
  void onBreak(int tick, long nowUs) {
    staleTick = pathTick;
    breakUs = nowUs;
    onPathTick(tick, nowUs);
  }

  boolean isStale(int tick, long nowUs) {
    return tick - staleTick <= 0 && nowUs - breakUs < PATH_TIMEOUT_US;
  }
}
