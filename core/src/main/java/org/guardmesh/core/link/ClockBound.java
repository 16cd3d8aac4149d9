package org.guardmesh.core.link;

/**
 * A lower bound on the offset from one clock to another, which loosens with drift. Delay of any
 * kind only lowers a sample, so pauses and queues cost precision and never safety.
 */
public final class ClockBound {
  /** How far a datagram's timestamp may be ahead of its sender's clock. */
  public static final long MAX_TIMESTAMP_LEAD_US = 128;

  /** A shift by 12 bits is 244 ppm, which covers two clocks that each drift by 100 ppm. */
  static final int DRIFT_SHIFT = 12;

  private static final long UNKNOWN_OFFSET_US = Long.MIN_VALUE / 2;

  private long offsetUs = UNKNOWN_OFFSET_US;
  private long referenceUs;

  /** Returns the bound for the instant when the source clock reads {@code timeUs}. */
  long getOffsetUs(long timeUs) {
    return offsetUs - (Math.abs(timeUs - referenceUs) >> DRIFT_SHIFT);
  }

  /** Lowers the bound to at most {@code limitUs} at {@code timeUs}. */
  void limitOffset(long limitUs, long timeUs) {
    if (limitUs < getOffsetUs(timeUs)) {
      offsetUs = limitUs;
      referenceUs = timeUs;
    }
  }

  /** Adds a sample taken at {@code timeUs}. */
  void addSample(long sampleUs, long timeUs) {
    if (sampleUs >= getOffsetUs(timeUs)) {
      offsetUs = sampleUs;
      referenceUs = timeUs;
    }
  }
}
