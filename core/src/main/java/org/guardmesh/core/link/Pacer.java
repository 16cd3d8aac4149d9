package org.guardmesh.core.link;

/**
 * Keeps an interface's queue short. A frame in that queue cannot be recalled or overtaken within
 * its class, so messages wait in the {@link SendQueue}, where priority and deadlines apply.
 */
public interface Pacer {
  /** Returns how long the next datagram of {@code trafficClass} must wait; 0 or less is ready. */
  long getWaitUs(TrafficClass trafficClass, long nowUs);

  /**
   * Returns how many copies of a datagram to send, and charges the extras to their budget. The
   * receiver's replay window drops them.
   */
  default int reserveCopies(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    return 1;
  }

  void onSent(TrafficClass trafficClass, int datagramBytes, long nowUs);

  /** Returns the estimated time to send the interface's queue and then {@code queuedBytes}. */
  long getBacklogUs(TrafficClass trafficClass, int queuedBytes, long nowUs);
}
