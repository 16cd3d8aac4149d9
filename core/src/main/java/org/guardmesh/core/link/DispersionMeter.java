package org.guardmesh.core.link;

import org.jspecify.annotations.Nullable;

/**
 * Measures how slowly the channel carries frames, from the spacing at which frames arrive that
 * their sender queued together (packet-pair dispersion).
 *
 * <p>A low radio rate, foreign traffic and a shaper all widen the spacing. A slow host delays both
 * frames of a pair alike, so it does not. See journal/design/capacity-estimate.md.
 */
final class DispersionMeter {
  /** The spacing of shorter frames is mostly backoff and host jitter. */
  private static final int MIN_AIRTIME_US = 300;

  /** Limits the effect of a pause of this node between two frames. */
  private static final long MAX_GAP_US = 40_000;

  private static final int WINDOW_COUNT = 28;

  /**
   * Samples also fade with time, or the few pairs after a jam would keep showing it for seconds.
   */
  private static final double TIME_CONSTANT_US = 200_000;

  private static final int MIN_SAMPLE_COUNT = 8;
  private static final long LIFETIME_US = 1_000_000;
  private static final int SENDER_COUNT = 8;

  /** A sender's latest large frame. */
  private static final class Frame {
    private int senderId;
    private int sequence;
    private long timestampUs;
    private long arrivalUs;
    private long totalChannelUs;
  }

  private final @Nullable Frame[] frames = new Frame[SENDER_COUNT];
  private long totalChannelUs;
  private double gapSumUs;
  private double channelSumUs;
  private int sampleCount;
  private long expiryUs;

  void onFrame(int senderId, int sequence, long timestampUs, int airtimeUs, long nowUs) {
    totalChannelUs += airtimeUs + Airtime.ACCESS_US;
    if (airtimeUs < MIN_AIRTIME_US) {
      return;
    }
    Frame frame = frames[senderId % SENDER_COUNT];
    if (frame == null) {
      frame = new Frame();
      frames[senderId % SENDER_COUNT] = frame;
    }
    if (frame.senderId == senderId
        && frame.sequence + 1 == sequence
        && timestampUs - frame.timestampUs < airtimeUs) {
      addSample(nowUs - frame.arrivalUs, totalChannelUs - frame.totalChannelUs, nowUs);
    }
    frame.senderId = senderId;
    frame.sequence = sequence;
    frame.timestampUs = timestampUs;
    frame.arrivalUs = nowUs;
    frame.totalChannelUs = totalChannelUs;
  }

  /**
   * Returns the time that frames take over their nominal channel time, or 0 without recent pairs.
   */
  double getSlowdown(long nowUs) {
    return nowUs < expiryUs && sampleCount == MIN_SAMPLE_COUNT ? gapSumUs / channelSumUs : 0;
  }

  private void addSample(long gapUs, long channelUs, long nowUs) {
    boolean isContinued = nowUs < expiryUs;
    double ageUs = (double) (nowUs - (expiryUs - LIFETIME_US));
    double retainedShare =
        isContinued ? Math.min(1 - 1.0 / WINDOW_COUNT, 1 / (1 + ageUs / TIME_CONSTANT_US)) : 0;
    sampleCount = isContinued ? Math.min(MIN_SAMPLE_COUNT, sampleCount + 1) : 1;
    gapSumUs = gapSumUs * retainedShare + Math.min(gapUs, MAX_GAP_US);
    channelSumUs = channelSumUs * retainedShare + Math.min(channelUs, MAX_GAP_US);
    expiryUs = nowUs + LIFETIME_US;
  }
}
