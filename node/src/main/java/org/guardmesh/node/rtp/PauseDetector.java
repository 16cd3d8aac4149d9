package org.guardmesh.node.rtp;

/** Notices that the node did not run, so that packets waited in its sockets for an unknown time. */
final class PauseDetector {
  /** The longest interval between calls while the node runs. */
  static final long TICK_INTERVAL_MS = 100;

  private static final long MIN_PAUSE_US = 400_000;

  /** The time in which a resumed node empties its sockets. */
  private static final long DRAIN_US = 100_000;

  private long previousUs;
  private long pauseStartUs;
  private long drainEndUs = Long.MIN_VALUE;

  PauseDetector(long nowUs) {
    previousUs = nowUs;
  }

  void recordActivity(long nowUs) {
    if (nowUs - previousUs > MIN_PAUSE_US) {
      pauseStartUs = previousUs > drainEndUs ? previousUs : pauseStartUs;
      drainEndUs = nowUs + DRAIN_US;
    }
    previousUs = nowUs;
  }

  /** Returns the earliest time at which a packet that is read at {@code nowUs} can have arrived. */
  long getEarliestArrivalUs(long nowUs) {
    return nowUs > drainEndUs ? nowUs : pauseStartUs;
  }
}
