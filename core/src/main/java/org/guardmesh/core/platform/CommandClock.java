package org.guardmesh.core.platform;

/**
 * The latest wall clock of any screen that this boot has heard of. It dates the requests of devices
 * whose own clock is behind, such as after a flat battery. A reading is only ever late, so
 * forwarding it never advances the clock.
 */
public final class CommandClock {
  /** A request whose date is behind by no more than this keeps it. */
  public static final long TOLERANCE_MS = 1000;

  /** Exceeds the rounding error of a reading. */
  private static final long MIN_STEP_MS = 100;

  /** The year 2248. It leaves room for the versions that must exceed a reading. */
  private static final long MAX_TIME_MS = 1L << 43;

  private final NodeContext context;
  private boolean hasReading;
  private long offsetMs;

  public CommandClock(NodeContext context) {
    this.context = context;
  }

  /** Returns command's time, or 0 if this device is no screen and has had no reading. */
  public long getCommandTimeMs() {
    long timeMs = hasReading ? getMonotonicMs() + offsetMs : 0;
    return context.getConfig().role() == Role.SCREEN
        ? Math.max(timeMs, context.getHost().getWallTimeMs())
        : timeMs;
  }

  /** Returns the later of command's time and this device's wall clock. */
  public long getTimeMs() {
    return Math.max(getCommandTimeMs(), context.getHost().getWallTimeMs());
  }

  /** Converts {@code monotonicUs}, an instant of this boot, to the scale of {@link #getTimeMs}. */
  public long toTimeMs(long monotonicUs) {
    return getTimeMs() - (context.getNowUs() - monotonicUs) / 1000;
  }

  /** Returns whether another device has supplied command's time since the boot. */
  public boolean hasReading() {
    return hasReading;
  }

  /** Returns whether another device's {@code commandTimeMs} is the first reading, or is ahead. */
  public boolean isNewReading(long commandTimeMs) {
    return commandTimeMs > 0
        && commandTimeMs < MAX_TIME_MS
        && (!hasReading || commandTimeMs > getCommandTimeMs() + MIN_STEP_MS);
  }

  /** Adopts a {@code commandTimeMs} for which {@link #isNewReading} holds. */
  public void addReading(long commandTimeMs) {
    offsetMs = commandTimeMs - getMonotonicMs();
    hasReading = true;
  }

  private long getMonotonicMs() {
    return context.getNowUs() / 1000;
  }
}
