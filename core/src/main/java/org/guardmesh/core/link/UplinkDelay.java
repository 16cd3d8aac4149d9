package org.guardmesh.core.link;

import org.guardmesh.core.platform.Timer;

/**
 * Splits the one-way delay of an uplink peer's datagrams into the path's own and a queue. Voice
 * does not adapt its rate, so its queue grows until it overflows. A delay that stays level without
 * loss is the path's own, as after a handover.
 */
public final class UplinkDelay {
  /** The longest queue that costs voice nothing. */
  public static final long MAX_HARMLESS_QUEUE_US = 70_000;

  /** A smaller change of the delay may be jitter. */
  public static final long JITTER_MARGIN_US = 30_000;

  private static final long LEVEL_DURATION_US = 600_000;

  /** A delay that has shown overload must also outlast the refusals that would drain a queue. */
  private static final long DRAIN_DURATION_US = 3_000_000;

  /** Jitter reorders datagrams, so this many can be missing without loss. */
  private static final int MAX_REORDERED_COUNT = 2;

  private static final double MAX_PATH_LOSS = 0.1;

  /** The samples since the queueing delay rose above a threshold. */
  private static final class Period {
    private long startUs = Timer.NEVER;
    private long firstDelayUs;
    private long minDelayUs;
    private int newestSequence;
    private int expectedCount;
    private int receivedCount;

    void addSample(long delayUs, long thresholdUs, int sequence, long nowUs) {
      if (delayUs <= thresholdUs) {
        startUs = Timer.NEVER;
        return;
      }
      if (startUs == Timer.NEVER) {
        startUs = nowUs;
        firstDelayUs = delayUs;
        minDelayUs = delayUs;
        newestSequence = sequence - 1;
        expectedCount = 0;
        receivedCount = 0;
      }
      int advance = Math.max(0, (short) (sequence - newestSequence));
      newestSequence += advance;
      expectedCount += advance;
      receivedCount++;
      minDelayUs = Math.min(minDelayUs, delayUs);
    }

    /** A queue shrinks once talkers are refused, and a path's own delay does not. */
    boolean hasDrained() {
      return minDelayUs < firstDelayUs - JITTER_MARGIN_US;
    }

    boolean showsOverload(long recentDelayUs) {
      return startUs != Timer.NEVER
          && (recentDelayUs > firstDelayUs + JITTER_MARGIN_US
              || expectedCount - receivedCount
                  > MAX_REORDERED_COUNT + MAX_PATH_LOSS * expectedCount);
    }
  }

  private final Period delayedPeriod = new Period();
  private final Period levelPeriod = new Period();
  private long pathDelayUs;
  private long queueingDelayUs;
  private long previousDelayUs;
  private long overloadedUs = Timer.DISTANT_PAST_US;
  private boolean isOverloaded;

  UplinkDelay() {}

  /** Records that datagram {@code sequence} took {@code delayUs} longer than the fastest. */
  void addSample(long delayUs, int sequence, long nowUs) {
    pathDelayUs = Math.max(0, Math.min(pathDelayUs, delayUs));
    long sampleUs = delayUs - pathDelayUs;
    long recentDelayUs = Math.min(sampleUs, Math.min(queueingDelayUs, previousDelayUs));
    previousDelayUs = queueingDelayUs;
    queueingDelayUs = sampleUs;
    delayedPeriod.addSample(sampleUs, MAX_HARMLESS_QUEUE_US / 2, sequence, nowUs);
    levelPeriod.addSample(sampleUs, MAX_HARMLESS_QUEUE_US, sequence, nowUs);
    isOverloaded = delayedPeriod.showsOverload(recentDelayUs);
    overloadedUs = isOverloaded ? nowUs : overloadedUs;
    boolean wasOverloaded = overloadedUs >= delayedPeriod.startUs;
    if (levelPeriod.startUs <= nowUs - (wasOverloaded ? DRAIN_DURATION_US : LEVEL_DURATION_US)) {
      if (!levelPeriod.showsOverload(recentDelayUs) && !levelPeriod.hasDrained()) {
        pathDelayUs += levelPeriod.minDelayUs;
        queueingDelayUs -= levelPeriod.minDelayUs;
      }
      levelPeriod.startUs = Timer.NEVER;
    }
  }

  long getQueueingDelayUs() {
    return queueingDelayUs;
  }

  /** Returns whether the queueing delay has grown since it appeared, or comes with loss. */
  boolean isOverloaded() {
    return isOverloaded;
  }
}
