package org.guardmesh.core.service.alert;

import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/** The schedule of a retried request: a doubling, jittered interval up to a limit. */
final class Backoff {
  private final long initialUs;
  private final long maxUs;
  private int attemptCount;
  private long dueUs = Timer.NEVER;

  Backoff(long initialUs, long maxUs) {
    this.initialUs = initialUs;
    this.maxUs = maxUs;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  long getDueUs() {
    return dueUs;
  }

  void setDueUs(long newDueUs) {
    dueUs = newDueUs;
  }

  void advanceTo(long latestUs) {
    dueUs = Math.min(dueUs, latestUs);
  }

  void resetAttempts() {
    attemptCount = 0;
  }

  /** Counts an attempt and schedules the next. */
  void onAttempt(NodeContext context) {
    long intervalUs = Math.min(maxUs, initialUs << Math.min(attemptCount++, Short.SIZE));
    dueUs = context.getNowUs() + intervalUs + context.getRandom().nextLong(intervalUs / 2);
  }
}
