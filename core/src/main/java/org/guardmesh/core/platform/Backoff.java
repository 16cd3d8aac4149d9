package org.guardmesh.core.platform;

/** The schedule of a retried request: a doubling, jittered interval up to a limit. */
public final class Backoff {
  private final long initialUs;
  private final long maxUs;
  private int attemptCount;
  private long dueUs = Timer.NEVER;

  public Backoff(long initialUs, long maxUs) {
    this.initialUs = initialUs;
    this.maxUs = maxUs;
  }

  public int getAttemptCount() {
    return attemptCount;
  }

  public long getDueUs() {
    return dueUs;
  }

  public void setDueUs(long newDueUs) {
    dueUs = newDueUs;
  }

  public void advanceTo(long latestUs) {
    dueUs = Math.min(dueUs, latestUs);
  }

  public void resetAttempts() {
    attemptCount = 0;
  }

  /** Returns the interval that follows the next attempt, without jitter. */
  public long getIntervalUs() {
    return Math.min(maxUs, initialUs << Math.min(attemptCount, Short.SIZE));
  }

  /** Doubles the interval if {@code isRepetition}, and otherwise restores the initial one. */
  public void updateInterval(boolean isRepetition) {
    attemptCount = isRepetition ? attemptCount + 1 : 0;
  }

  /** Counts an attempt, and returns the interval until the next one, without jitter. */
  public long takeIntervalUs() {
    long intervalUs = getIntervalUs();
    attemptCount++;
    return intervalUs;
  }

  /** Counts an attempt and schedules the next. */
  public void onAttempt(NodeContext context) {
    long intervalUs = takeIntervalUs();
    dueUs = context.getNowUs() + intervalUs + context.getRandom().nextLong(intervalUs / 2);
  }
}
