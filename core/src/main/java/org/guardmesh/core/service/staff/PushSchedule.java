package org.guardmesh.core.service.staff;

/**
 * When one state may be pushed unasked. As in Trickle (RFC 6206), a new state restarts the
 * schedule. Unlike Trickle it ends, because a peer that never catches up must cost little airtime.
 */
final class PushSchedule {
  private final int maxPushCount;
  private boolean hasState;
  private long state;
  private long dueUs;
  private int remainingCount;

  PushSchedule(int maxPushCount) {
    this.maxPushCount = maxPushCount;
  }

  /** Restarts the schedule at {@code firstDueUs}, unless {@code newState} is the current one. */
  void setState(long newState, long firstDueUs) {
    if (!hasState || state != newState) {
      hasState = true;
      state = newState;
      dueUs = firstDueUs;
      remainingCount = maxPushCount;
    }
  }

  boolean isDue(long nowUs) {
    return remainingCount > 0 && nowUs >= dueUs;
  }

  void countPush() {
    remainingCount--;
  }

  /** Returns whether a push is due. If so, counts it, and defers the next by {@code intervalUs}. */
  boolean tryPush(long nowUs, long intervalUs) {
    if (!isDue(nowUs)) {
      return false;
    }
    countPush();
    dueUs = nowUs + intervalUs;
    return true;
  }
}
