package org.guardmesh.core.link;

import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.wire.Message;

/**
 * Keeps about {@link #TARGET_US} of airtime in the radio's queues. It reads the queue lengths where
 * the driver reports them, and otherwise assumes that the queues drain in the time that other
 * senders leave, within a {@link DriverWindow}.
 */
public final class RadioPacer implements Pacer {
  /** Enough for back-to-back frames between two wake-ups. */
  private static final int TARGET_US = 2000;

  /** The level to which the queue falls before the next wake-up refills it. */
  private static final int REFILL_US = 900;

  /** More frames than fit in {@link #TARGET_US}, and a power of two. */
  private static final int HISTORY_SIZE = 16;

  /**
   * Contention gives a sender this share of what foreign traffic leaves, however busy the mesh is.
   */
  private static final double MIN_DRAIN_SHARE = 0.4;

  /** Below 1, so that a sender without signals backs off when it leaves no idle time. */
  private static final double OWN_SHARE_FACTOR = 0.85;

  /** Bounds the cost of a drain estimate that is too low. */
  private static final long MAX_WAIT_US = 8000;

  private static final int CLASS_COUNT = AccessClass.values().length;

  private final Host host;
  private final LoadMonitor load;
  private final AccessClass[] accessClasses = AccessClass.values();

  /** For each class, the channel time of its most recent frames. */
  private final short[] historyUs = new short[CLASS_COUNT * HISTORY_SIZE];

  private final int[] sentCounts = new int[CLASS_COUNT];

  /** For each class, the channel time that is thought to be queued at {@link #updatedUs}. */
  private final long[] queuedUs = new long[CLASS_COUNT];

  private long updatedUs;

  public RadioPacer(Host host, LoadMonitor load) {
    this.host = host;
    this.load = load;
  }

  @Override
  public long getWaitUs(TrafficClass trafficClass, long nowUs) {
    long aheadUs = getQueuedAheadUs(trafficClass, nowUs);
    long drainUs = aheadUs < TARGET_US ? 0 : (long) ((aheadUs - REFILL_US) / getDrainShare());
    return Math.min(MAX_WAIT_US, Math.max(drainUs, getWindowWaitUs(trafficClass, nowUs)));
  }

  @Override
  public void onSent(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    int frameUs = Airtime.getFrameUs(datagramBytes);
    int index = trafficClass.getAccessClass().ordinal();
    historyUs[getHistoryIndex(index, sentCounts[index]++)] = (short) (frameUs + Airtime.ACCESS_US);
    queuedUs[index] += frameUs + Airtime.ACCESS_US;
    load.onSent(frameUs, nowUs);
    load.getDriverWindow().onSent(trafficClass, nowUs);
  }

  @Override
  public long getBacklogUs(TrafficClass trafficClass, int queuedBytes, long nowUs) {
    long fullFrameUs = (long) Airtime.getFrameUs(Host.MAX_DATAGRAM_BYTES) + Airtime.ACCESS_US;
    long channelUs =
        getQueuedAheadUs(trafficClass, nowUs) + queuedBytes * fullFrameUs / Message.MAX_BODY_BYTES;
    return Math.max((long) (channelUs / getDrainShare()), getWindowWaitUs(trafficClass, nowUs));
  }

  private long getWindowWaitUs(TrafficClass trafficClass, long nowUs) {
    long waitUs = load.getDriverWindow().getWaitUs(trafficClass, nowUs);
    return waitUs > 0 && host.getRadioQueueLength(trafficClass.getAccessClass()) == Host.UNAVAILABLE
        ? waitUs
        : 0;
  }

  /** Frames of lower classes do not count, because the radio lets a higher class overtake them. */
  private long getQueuedAheadUs(TrafficClass trafficClass, long nowUs) {
    if (nowUs != updatedUs) {
      updateQueues(nowUs);
    }
    long totalUs = 0;
    for (int index = 0; index <= trafficClass.getAccessClass().ordinal(); index++) {
      totalUs += queuedUs[index];
    }
    return totalUs;
  }

  private void updateQueues(long nowUs) {
    long drainedUs = (long) ((nowUs - updatedUs) * getDrainShare());
    updatedUs = nowUs;
    for (int index = 0; index < CLASS_COUNT; index++) {
      if (queuedUs[index] == 0) {
        continue;
      }
      int frameCount = host.getRadioQueueLength(accessClasses[index]);
      if (frameCount == Host.UNAVAILABLE) {
        long consumedUs = Math.min(drainedUs, queuedUs[index]);
        queuedUs[index] -= consumedUs;
        drainedUs -= consumedUs;
      } else {
        queuedUs[index] = sumRecentFramesUs(index, frameCount);
      }
    }
  }

  private long sumRecentFramesUs(int classIndex, int frameCount) {
    long totalUs = 0;
    for (int age = 1; age <= Math.min(frameCount, HISTORY_SIZE); age++) {
      totalUs += historyUs[getHistoryIndex(classIndex, sentCounts[classIndex] - age)];
    }
    return totalUs;
  }

  private static int getHistoryIndex(int classIndex, int frameNumber) {
    return classIndex * HISTORY_SIZE + (frameNumber & (HISTORY_SIZE - 1));
  }

  private double getDrainShare() {
    return Math.max(
        MIN_DRAIN_SHARE / load.getSlowdown(),
        1 - load.getBusyShare() + OWN_SHARE_FACTOR * load.getOwnShare());
  }
}
