package org.guardmesh.core.platform;

/** A reusable one-shot timer on the node's monotonic clock. */
public final class Timer {
  /** A deadline that never passes. */
  public static final long NEVER = Long.MAX_VALUE;

  /** A time before any clock reading, from which subtraction does not overflow. */
  public static final long DISTANT_PAST_US = Long.MIN_VALUE / 4;

  static final int NOT_QUEUED = -1;

  private final TimerQueue queue;
  final Runnable action;
  long deadlineUs;
  int heapIndex = NOT_QUEUED;

  Timer(TimerQueue queue, Runnable action) {
    this.queue = queue;
    this.action = action;
  }

  /** Sets the deadline, replacing any pending one. */
  public void scheduleAt(long deadlineUs) {
    queue.remove(this);
    this.deadlineUs = deadlineUs;
    queue.add(this);
  }

  /** Sets the deadline unless an earlier one is pending. */
  public void scheduleNoLaterThan(long deadlineUs) {
    if (!isPending() || deadlineUs < this.deadlineUs) {
      scheduleAt(deadlineUs);
    }
  }

  public void cancel() {
    queue.remove(this);
  }

  public boolean isPending() {
    return heapIndex != NOT_QUEUED;
  }
}
