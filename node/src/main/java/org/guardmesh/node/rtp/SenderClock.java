package org.guardmesh.node.rtp;

/**
 * Maps one RTP stream's timestamps to capture times on the device clock.
 *
 * <p>A capture time is the timestamp plus the least delay seen so far, so media that waited
 * anywhere counts as old for as long as the delay lasts. Only the sender can show that its RTP
 * clock stepped: by a timestamp that decreases, or by its sender reports.
 */
final class SenderClock {
  /** Lets the least delay grow by 2,000 ppm, which covers 29.97 frames a second stamped as 30. */
  private static final int DRIFT_DIVISOR = 500;

  /** A packet older than this waited in a queue, and that must not decay as drift. */
  private static final long MAX_DRIFT_AGE_US = 100_000;

  /** A smaller decrease can come from pictures that are sent out of display order. */
  private static final long MIN_BACKWARD_STEP_US = 100_000;

  private final int clockRateHz;
  private int timestamp;
  private long arrivalUs;
  private long elapsedTicks;
  private long originUs;

  /** The largest lead of the sender's wall clock over its RTP clock in any sender report. */
  private long maxLeadUs;

  private boolean hasReport;

  SenderClock(int clockRateHz, int firstTimestamp, long arrivalUs) {
    this.clockRateHz = clockRateHz;
    this.arrivalUs = arrivalUs;
    timestamp = firstTimestamp;
    originUs = arrivalUs;
  }

  boolean isBackwardStep(int nextTimestamp) {
    return toMicroseconds(nextTimestamp - timestamp) < -MIN_BACKWARD_STEP_US;
  }

  /** Returns the capture time of the next packet in sequence. */
  long mapTimestamp(int nextTimestamp, long nextArrivalUs) {
    if (isBackwardStep(nextTimestamp)) {
      originUs += nextArrivalUs - arrivalUs; // The packet is as old as its predecessor was.
      hasReport = false;
    } else {
      if (arrivalUs - getCaptureTimeUs() <= MAX_DRIFT_AGE_US) {
        originUs += nextArrivalUs / DRIFT_DIVISOR - arrivalUs / DRIFT_DIVISOR;
      }
      elapsedTicks += nextTimestamp - timestamp;
    }
    timestamp = nextTimestamp;
    arrivalUs = nextArrivalUs;
    originUs = Math.min(originUs, arrivalUs - toMicroseconds(elapsedTicks));
    return getCaptureTimeUs();
  }

  /**
   * Returns the capture time of a packet whose arrival time is unknown, with no credit for drift.
   */
  long extrapolateTimestamp(int nextTimestamp) {
    return getCaptureTimeUs() + toMicroseconds(nextTimestamp - timestamp);
  }

  /** Discounts the time that the sender's RTP clock has lost against its own wall clock. */
  void addReport(Rtcp.SenderReport report) {
    long leadUs =
        report.wallTimeUs() - toMicroseconds(elapsedTicks + (report.timestamp() - timestamp));
    if (!hasReport) {
      hasReport = true;
      maxLeadUs = leadUs;
    } else if (leadUs > maxLeadUs) {
      originUs += leadUs - maxLeadUs;
      maxLeadUs = leadUs;
    }
  }

  private long getCaptureTimeUs() {
    return originUs + toMicroseconds(elapsedTicks);
  }

  private long toMicroseconds(long ticks) {
    return ticks * 1_000_000 / clockRateHz;
  }
}
